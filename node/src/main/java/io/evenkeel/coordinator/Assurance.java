package io.evenkeel.coordinator;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process has, with its present store, caught up with a leader whose map was
 * {@linkplain Vouchers vouched for}. Such a store is not from a backup. No disk could say so, and
 * so it is kept only in memory.
 */
final class Assurance {
  /** A follower tells its leader whether it is assured. The reply is whether it may be. */
  record Confer(int coordinator, boolean assured) implements NodeRequest<Boolean> {}

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final List<Address> coordinators;
  private final Loop loop;
  private final Calls calls;
  private @Nullable RaftMember assured;
  private int settledTerm = -1;
  private boolean asking;

  Assurance(List<Address> coordinators, Loop loop, Calls calls) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.calls = calls;
  }

  /** Goes on with the exchange, for a coordinator that leads. */
  void conferWith(Vouchers own, RaftMember self) {
    loop.requireInLoop();
    if (self.equals(assured)) {
      own.assuredBy(self.index());
    }
    if (own.areEnough()) {
      assured = self;
    }
  }

  /** The same, for one that has caught up with another. */
  void conferWithLeader(RaftRunner runner) {
    int term = runner.term();
    if (asking || (settledTerm == term && runner.self().equals(assured))) {
      return;
    }
    asking = true;
    RaftMember self = runner.self();
    var request = new Confer(self.index(), self.equals(assured));
    Replies.onLoop(
        calls.call(coordinators.get(runner.leader()), request, TIMEOUT),
        loop,
        vouched -> {
          asking = false;
          if (Boolean.TRUE.equals(vouched)) {
            assured = self;
            settledTerm = term;
          }
        });
  }
}
