package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gathers a guard's verdicts on a frame's shares. */
final class Verdicts {
  private Verdicts() {}

  static CompletableFuture<List<Share>> passing(
      List<Share> shares, Function<Share, CompletableFuture<Boolean>> check) {
    return remaining(shares, open(shares, check));
  }

  /** The verdicts that are not yet a yes. Nearly always there are none, which takes only a loop. */
  static Map<Share, CompletableFuture<Boolean>> open(
      List<Share> shares, Function<Share, CompletableFuture<Boolean>> check) {
    Map<Share, CompletableFuture<Boolean>> open = new LinkedHashMap<>();
    for (Share share : shares) {
      CompletableFuture<Boolean> verdict = check.apply(share);
      if (!verdict.getNow(false)) {
        open.put(share, verdict);
      }
    }
    return open;
  }

  /** The shares but for those whose open verdict turns out to be a no. */
  static CompletableFuture<List<Share>> remaining(
      List<Share> shares, Map<Share, CompletableFuture<Boolean>> open) {
    if (open.isEmpty()) {
      return CompletableFuture.completedFuture(shares);
    }
    return Futures.all(List.copyOf(open.values()))
        .thenApply(
            _ ->
                shares.stream()
                    .filter(it -> open.getOrDefault(it, ShareGuard.YES).join())
                    .toList());
  }
}
