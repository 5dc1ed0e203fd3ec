<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-bench</artifactId>
  <description>Load generator, history recorder and checkers</description>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-ticketing</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-rng-sampling</artifactId>
    </dependency>
  </dependencies>
</project>
