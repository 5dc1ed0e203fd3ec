<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.hotshard</groupId>
    <artifactId>hotshard-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>hotshard-testkit</artifactId>
  <description>Deterministic simulator and in-process cluster</description>

  <properties>
    <!-- The randomized tests run long enough for C2. -->
    <test.jit.options />
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-ticketing</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-source-plugin</artifactId>
      </plugin>
      <plugin>
        <artifactId>maven-javadoc-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
