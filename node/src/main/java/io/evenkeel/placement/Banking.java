package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.bank.BankMessage;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.placement.bank.Office;
import io.evenkeel.placement.bank.Post;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steward.Steward;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A server's part in the bank. Its teller shares the counting thread, where it passes the queue of
 * writes. Its branches, and the root's duties, have a thread of their own.
 */
final class Banking {
  /** A change to any of these takes a new term. */
  private record Member(int id, long bootId, ServerInfo.State state) {}

  private final PlacementService.Host host;
  private final Loop counting;
  private final Loop loop;
  private final Post post;
  private final Office office;
  private final Steward steward;
  private ClusterMap lastMap = ClusterMap.EMPTY;

  /** Empty unless this server is the root. */
  private List<Member> members = List.of();

  Banking(PlacementService.Host host, Loop counting, ReturningServers returning, boolean steers) {
    this.host = host;
    this.counting = counting;
    loop = host.threads().loop("bank");
    post = new Courier(host.server(), host.network(), host.maps(), loop);
    office = new Office(host.server(), loop, post);
    steward =
        new Steward(
            loop,
            host.tree(),
            () -> returning.joined(host.maps().current()),
            host.coordinators(),
            office,
            host.withAmpleDisks(),
            steers);
  }

  Optional<Lapse> lapse() {
    return office.lapse();
  }

  Post post() {
    return post;
  }

  /** {@code teller} gets its messages on the counting thread. */
  void start(Consumer<BankMessage> teller) {
    host.network()
        .listen(BankMessage.class, Runnable::run, (from, message) -> route(from, message, teller));
    host.maps().subscribe(loop, this::mapChanged);
  }

  private void route(Address from, BankMessage message, Consumer<BankMessage> teller) {
    if (message instanceof BankMessage.Open open) {
      host.maps().heard(from, open.term().mapVersion());
      var _ = host.maps().atLeast(open.term().mapVersion()).thenRun(() -> deliver(open, teller));
    } else {
      deliver(message, teller);
    }
  }

  private void deliver(BankMessage message, Consumer<BankMessage> teller) {
    if (message.level() == 0) {
      counting.execute(() -> teller.accept(message));
    }
    if (message.level() > 0 || message instanceof BankMessage.Open) {
      loop.execute(() -> office.receive(message));
    }
  }

  private void mapChanged(ClusterMap map) {
    List<Member> before = members;
    if (!map.laidOut() || !host.tree().isRoot()) {
      members = List.of();
    } else if (before.isEmpty() || !map.serversChangedSince(lastMap).isEmpty()) {
      members =
          map.servers().stream()
              .filter(ServerInfo::live)
              .map(server -> new Member(server.id(), server.bootId(), server.state()))
              .toList();
    }
    if (!members.equals(before) || endsAWordSpace(map)) {
      boolean urgent =
          before.isEmpty() || endsAWordSpace(map) || members.stream().anyMatch(this::needsATerm);
      steward.lead(members.stream().mapToInt(Member::id).toArray(), urgent);
    }
    if (!map.pinnedWords().equals(lastMap.pinnedWords())) {
      steward.pinsChanged();
    }
    lastMap = map;
  }

  /** A new run has no room without one, and a drain changes the means. */
  private boolean needsATerm(Member member) {
    ServerInfo was = member.id < lastMap.servers().size() ? lastMap.server(member.id) : null;
    return was == null
        || was.bootId() != member.bootId
        || (was.state() == ServerInfo.State.DRAINING)
            != (member.state == ServerInfo.State.DRAINING);
  }

  private boolean endsAWordSpace(ClusterMap map) {
    return !map.indexes().equals(lastMap.indexes())
        && !CountedEdition.spacesEnded(lastMap.indexes(), map.indexes()).isEmpty();
  }
}
