<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.surety</groupId>
    <artifactId>surety-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>surety-worker</artifactId>
  <description>Runs processors in per-stream hosts.</description>

  <properties>
    <maven.compiler.release>21</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.surety</groupId>
      <artifactId>surety-sdk</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.surety</groupId>
      <artifactId>surety-protocol</artifactId>
    </dependency>
    <dependency>
      <!-- Only the command needs it, so the test kit's users do not get it. -->
      <groupId>dev.surety</groupId>
      <artifactId>surety-tracing</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm</artifactId>
      <version>9.11.1</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
