<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>numbered-seats</artifactId>
  <version>1.0</version>
  <description>An application that uses Hotshard's seat inventory</description>

  <properties>
    <hotshard.version>0.5.0</hotshard.version>
    <!-- The unpacked release archive. Change this when you copy the project elsewhere. -->
    <hotshard.home>${project.basedir}/../..</hotshard.home>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <repositories>
    <repository>
      <id>hotshard</id>
      <url>file://${hotshard.home}/maven</url>
      <releases>
        <checksumPolicy>ignore</checksumPolicy>
      </releases>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-api</artifactId>
      <version>${hotshard.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-ticketing</artifactId>
      <version>${hotshard.version}</version>
    </dependency>
    <dependency>
      <groupId>io.hotshard</groupId>
      <artifactId>hotshard-testkit</artifactId>
      <version>${hotshard.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.20</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>numbered-seats</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <includes>io.hotshard:hotshard-ticketing</includes>
              </artifactSet>
              <!-- The library's META-INF names the ticketing application. -->
              <filters>
                <filter>
                  <artifact>io.hotshard:hotshard-ticketing</artifact>
                  <includes>io/**</includes>
                </filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <!-- Allow native memory, keep the stack traces of frequent exceptions, and do not log injected faults. -->
          <argLine>--enable-native-access=ALL-UNNAMED -XX:-OmitStackTraceInFastThrow -Dorg.slf4j.simpleLogger.log.io.hotshard=off</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
