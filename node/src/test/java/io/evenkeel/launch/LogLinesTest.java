package io.evenkeel.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogLinesTest {
  @Test
  void usersTextStartsNoLineAndSendsNoEscapeCodeInAMessageOrAnException() {
    String keyword = "Zürich\n2027-01-01 ERROR forged\r\u001b[2J\u009b\u2028";
    var log = new ByteArrayOutputStream();
    PrintStream before = System.err;
    System.setErr(new LogLines(log));
    try {
      LoggerFactory.getLogger("test").error("Waiting for {}", keyword, new Exception(keyword));
    } finally {
      System.setErr(before);
    }

    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("forged")))
        .hasSize(2)
        .allMatch(
            line ->
                line.endsWith(
                    "Zürich\\u000a2027-01-01 ERROR forged\\u000d\\u001b[2J\\u009b\\u2028"));
  }
}
