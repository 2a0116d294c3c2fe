package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedCallTest {
  private final List<CompletableFuture<String>> calls = new ArrayList<>();
  private final SharedCall<String> shared =
      new SharedCall<>(
          () -> {
            calls.add(new CompletableFuture<>());
            return calls.getLast();
          });

  @Test
  void thoseWhoAskDuringACallShareTheNext() {
    var first = shared.get();
    var later = List.of(shared.get(), shared.get());
    assertThat(calls).hasSize(1);

    calls.getFirst().complete("old");
    calls.getLast().complete("new");

    assertThat(calls).hasSize(2);
    assertThat(first).isCompletedWithValue("old");
    assertThat(later).map(CompletableFuture::resultNow).containsExactly("new", "new");
  }

  @Test
  void aFailureReachesOnlyItsOwnCallers() {
    var first = shared.get();
    var second = shared.get();

    calls.getFirst().completeExceptionally(new IllegalStateException());
    calls.getLast().complete("new");

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedWithValue("new");
  }
}
