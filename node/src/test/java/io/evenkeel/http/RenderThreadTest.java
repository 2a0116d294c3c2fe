package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RenderThreadTest {
  @Test
  void aTaskThatComesAfterClosingStillRuns() {
    var thread = new RenderThread("render");
    thread.close();
    var ran = new AtomicBoolean();
    thread.execute(() -> ran.set(true));
    assertThat(ran).isTrue();
  }
}
