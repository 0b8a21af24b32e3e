<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>server</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>files.xml</componentDescriptor>
  </componentDescriptors>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <scope>runtime</scope>
      <excludes>
        <exclude>org.tamberlane:tamberlane-audit</exclude>
        <exclude>org.tamberlane:tamberlane-bench</exclude>
        <exclude>org.tamberlane:tamberlane-cluster</exclude>
        <exclude>org.tamberlane:tamberlane-delivery</exclude>
        <exclude>org.tamberlane:tamberlane-exchange</exclude>
        <exclude>org.tamberlane:tamberlane-simulator</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
