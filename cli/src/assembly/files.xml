<?xml version="1.0" encoding="UTF-8"?>
<component xmlns="http://maven.apache.org/ASSEMBLY-COMPONENT/2.2.0">
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>bin/tamberlane</include>
        <include>bin/find-jdk</include>
      </includes>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>docs/**</include>
        <include>deploy/**</include>
        <!-- The pages link to these. -->
        <include>journal/**</include>
        <include>product/auction/src/main/resources/**/field-numbers.txt</include>
      </includes>
      <excludes>
        <exclude>deploy/secrets/**</exclude>
      </excludes>
    </fileSet>
    <fileSet>
      <directory>${project.build.directory}/lib/native</directory>
      <outputDirectory>lib/native</outputDirectory>
    </fileSet>
  </fileSets>
</component>
