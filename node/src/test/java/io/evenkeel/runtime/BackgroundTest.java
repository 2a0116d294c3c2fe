package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundTest {
  @Test
  void aBackgroundThreadGivesWayAndItsStarterDoesNot() {
    int before = Niceness.own();
    var background = new CompletableFuture<Integer>();
    Background.threads("test").newThread(() -> background.complete(Niceness.own())).start();

    assertThat(background.join()).isEqualTo(Niceness.lowered());
    assertThat(Niceness.own()).isEqualTo(before);
  }
}
