<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tamberlane</groupId>
    <artifactId>tamberlane</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tamberlane-audit</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-exchange</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only for the pacing plan, which the reference follows too. No verdict depends on it. -->
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-books</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
  </dependencies>
</project>
