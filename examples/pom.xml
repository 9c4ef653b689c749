<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.surety</groupId>
    <artifactId>surety-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>surety-examples</artifactId>
  <description>Example processors.</description>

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
      <artifactId>surety-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The order example follows every outcome, so it has a jar of its own. So has each
             version of the conformance processor. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <excludes>
                <exclude>dev/surety/examples/order/**</exclude>
                <exclude>dev/surety/examples/conformance/**</exclude>
              </excludes>
            </configuration>
          </execution>
          <execution>
            <id>order-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>order</classifier>
              <includes>
                <include>dev/surety/examples/order/**</include>
              </includes>
            </configuration>
          </execution>
          <execution>
            <id>conformance-1-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>conformance-1</classifier>
              <includes>
                <include>dev/surety/examples/conformance/ConformanceProcessor*</include>
                <include>dev/surety/examples/conformance/ConformanceVersion1.class</include>
              </includes>
            </configuration>
          </execution>
          <execution>
            <id>conformance-2-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>conformance-2</classifier>
              <includes>
                <include>dev/surety/examples/conformance/ConformanceProcessor*</include>
                <include>dev/surety/examples/conformance/ConformanceVersion2.class</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
