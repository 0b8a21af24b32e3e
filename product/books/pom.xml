<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tamberlane</groupId>
    <artifactId>tamberlane</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tamberlane-books</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-campaign</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-escrow</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.roaringbitmap</groupId>
      <artifactId>RoaringBitmap</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-known-issues</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
