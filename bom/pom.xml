<?xml version="1.0" encoding="UTF-8"?>
<!-- Built by bin/package. It has no parent, whose managed versions its users would import too. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.surety</groupId>
  <artifactId>surety-bom</artifactId>
  <version>0.5.0</version>
  <packaging>pom</packaging>
  <description>The versions of the SDK, the client, the test kit and the modules that they need.</description>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-sdk</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-client</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-testkit</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-connectors</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-core</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-protocol</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.surety</groupId>
        <artifactId>surety-worker</artifactId>
        <version>${project.version}</version>
      </dependency>
    </dependencies>
  </dependencyManagement>
</project>
