<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nareva</groupId>
    <artifactId>nareva</artifactId>
    <version>0.4.3</version>
  </parent>
  <artifactId>nareva-monitoring</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-site</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-aggregator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nareva</groupId>
      <artifactId>nareva-keyholder</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>compile</scope>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
  </dependencies>
</project>
