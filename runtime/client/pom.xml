<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nareva</groupId>
    <artifactId>nareva</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>nareva-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-derivation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
