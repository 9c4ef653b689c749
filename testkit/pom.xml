<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.surety</groupId>
    <artifactId>surety-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>surety-testkit</artifactId>
  <description>In-memory tests of processors and conformance tests of connectors.</description>

  <properties>
    <maven.compiler.release>21</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.surety</groupId>
      <artifactId>surety-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.surety</groupId>
      <artifactId>surety-worker</artifactId>
      <!-- The kit opens no connection to a node. -->
      <exclusions>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.surety</groupId>
      <artifactId>surety-connectors</artifactId>
    </dependency>
  </dependencies>
</project>
