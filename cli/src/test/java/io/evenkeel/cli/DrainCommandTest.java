package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class DrainCommandTest {
  private static final String STATUS = "{\"map_version\": %d, \"servers\": [%s]}";
  private static final String ROW = "{\"name\": \"server-4\", \"state\": \"%s\"}";

  private final StringWriter err = new StringWriter();
  private final AtomicInteger looks = new AtomicInteger();

  @Test
  void aMapFromBeforeTheDrainProvesNothing() throws IOException {
    int exit =
        drain(
            look ->
                switch (look) {
                  case 1 -> STATUS.formatted(0, "");
                  case 2 -> STATUS.formatted(7, ROW.formatted("draining"));
                  default -> STATUS.formatted(9, "");
                });

    assertThat(exit).isZero();
    assertThat(looks).hasValue(3);
  }

  @Test
  void theWaitEndsWithAFailureWhenTheServerStaysDown() throws IOException {
    int exit = drain(look -> STATUS.formatted(8, look < 20 ? ROW.formatted("down") : ""));

    assertThat(exit).isOne();
    assertThat(err.toString()).contains("server-4 is down", "declare-lost");
  }

  private int drain(IntFunction<String> status) throws IOException {
    try (var router =
        new StubServer(
            (path, _) ->
                Reply.json(
                    200,
                    path.endsWith("/status")
                        ? status.apply(looks.incrementAndGet())
                        : "{\"map_version\": 7}"))) {
      String[] args = {"drain", "server-4", "--wait", "--url=" + router.url()};
      return Main.COMMANDS.commandLine(args).setErr(new PrintWriter(err)).execute(args);
    }
  }
}
