<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-storage</artifactId>
  <description>Rows, request results, log segments and checkpoints</description>

  <properties>
    <!-- The randomized tests run long enough for C2. -->
    <test.jit.options />
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
