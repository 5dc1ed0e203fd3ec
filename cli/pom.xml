<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-cli</artifactId>
  <description>The commands of bin/hotshard, and clusters of local processes</description>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-server</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
