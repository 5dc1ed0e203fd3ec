<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-replication</artifactId>
  <description>Consensus over opaque batches</description>

  <properties>
    <!-- The randomized tests run long enough for C2. -->
    <test.jit.options />
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-storage</artifactId>
    </dependency>
  </dependencies>
</project>
