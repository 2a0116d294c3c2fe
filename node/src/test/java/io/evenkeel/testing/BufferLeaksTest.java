package io.evenkeel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferLeaksTest {
  @Test
  void oneLeakedBufferIsFound() {
    ByteBufAllocator.DEFAULT.directBuffer(8).writeByte(1);

    List<String> leaks = new ArrayList<>();
    var _ =
        Wait.until(
            Duration.ofSeconds(30),
            () -> {
              ByteBufAllocator.DEFAULT.directBuffer(8).release();
              return leaks.addAll(BufferLeaks.takeLeaks());
            });

    assertThat(leaks).singleElement().asString().contains("oneLeakedBufferIsFound");
  }
}
