<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tamberlane</groupId>
    <artifactId>tamberlane</artifactId>
    <version>0.3.0-beta.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tamberlane-auction</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tamberlane</groupId>
      <artifactId>tamberlane-campaign</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.iabtcf</groupId>
      <artifactId>iabtcf-encoder</artifactId>
      <version>2.0.10</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.iabgpp</groupId>
      <artifactId>iabgpp-encoder</artifactId>
      <version>3.2.4</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <properties>
    <java.modules>jdk.incubator.vector</java.modules>
  </properties>
</project>
