<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tamberlane</groupId>
    <artifactId>tamberlane</artifactId>
    <version>0.3.0-beta.3</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tamberlane-ledger</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-profiles</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.3.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
