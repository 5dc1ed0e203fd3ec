<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-engine</artifactId>
  <description>Serial executor, request results, loans, scheduled calls and admission</description>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-transport</artifactId>
    </dependency>
  </dependencies>
</project>
