package io.evenkeel.coordinator;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks a few working servers whether they reach one that no group vouches for. */
final class IndirectProbes {
  private static final int ASKED = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private enum Word {
    REACHED,
    MISSED,
    NONE
  }

  private IndirectProbes() {}

  /**
   * Whether some miss it and none reaches it. One that does not answer says neither. The same ones
   * are asked each time, so that the answer lasts as long as the links do.
   */
  static CompletableFuture<Boolean> miss(int server, Census census, Bypass calls) {
    ClusterMap map = census.map();
    int servers = map.servers().size();
    List<CompletableFuture<Word>> answers =
        IntStream.range(1, servers)
            .mapToObj(step -> map.server((server + step) % servers))
            .filter(each -> each.live() && census.isInSyncAnywhere(each.id()))
            .limit(ASKED)
            .map(ServerInfo::address)
            .map(witness -> calls.call(witness, new Probe.Reach(server), TIMEOUT))
            .map(
                call ->
                    call.handle(
                        (reached, _) ->
                            reached == null ? Word.NONE : reached ? Word.REACHED : Word.MISSED))
            .toList();
    return Futures.all(answers)
        .thenApply(words -> words.contains(Word.MISSED) && !words.contains(Word.REACHED));
  }
}
