package io.evenkeel.statistics;

import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Hands a keeper's lasting notes to each run of a server that becomes one. A server that has just
 * ceased to be one does so once more. Confined to a loop.
 */
final class NoteHandover {
  static final int LEVEL = 18;

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  @Since(LEVEL)
  record Inherit(NoteFile.Contents contents) implements NodeRequest<Boolean> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  private final Loop loop;
  private final Calls calls;
  private final Keepers keepers;
  private final NoteFile file;
  private final Set<Replica> handedTo = new HashSet<>();
  private boolean wasKeeper = true;

  private NoteHandover(Loop loop, Calls calls, Keepers keepers, NoteFile file) {
    this.loop = loop;
    this.calls = calls;
    this.keepers = keepers;
    this.file = file;
  }

  static void start(Loop loop, Calls calls, Keepers keepers, NoteFile file) {
    calls.serve(Inherit.class, loop, given -> file.inherit(given.contents).thenApply(_ -> true));
    loop.every(PERIOD, new NoteHandover(loop, calls, keepers, file)::tick);
  }

  private void tick() {
    boolean due = wasKeeper;
    wasKeeper = keepers.include(calls.self());
    if (!(due || wasKeeper) || keepers.featureLevel() < LEVEL) {
      return;
    }
    List<ServerInfo> others = keepers.besides(calls.self());
    handedTo.retainAll(others.stream().map(ServerInfo::replica).toList());
    others.stream().filter(each -> handedTo.add(each.replica())).forEach(this::handTo);
  }

  private void handTo(ServerInfo keeper) {
    NoteFile.Contents contents = file.contents();
    if (!contents.notes().isEmpty()) {
      var _ =
          calls
              .call(keeper.address(), new Inherit(contents), TIMEOUT)
              .exceptionallyAsync(_ -> handedTo.remove(keeper.replica()), loop);
    }
  }
}
