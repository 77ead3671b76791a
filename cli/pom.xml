<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nareva</groupId>
    <artifactId>nareva</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>nareva-cli</artifactId>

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
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
