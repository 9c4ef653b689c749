<configuration>
  <!-- One line for each event on standard error: time, level, logger, message and key="value" pairs. -->
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX,UTC} %-5level %logger{0} %replace(%msg %kvp){'[\x00-\x1f\x7f-\x9f]+',' '}%n%replace(%ex){'[\x00-\x08\x0b-\x1f\x7f-\x9f]+',' '}%nopex</pattern>
    </encoder>
  </appender>
  <logger name="dev.surety" level="${SURETY_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="text"/>
  </root>
</configuration>
