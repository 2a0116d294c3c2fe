package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.store.Flaw;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The holders that have reported a flawed copy whose listings this member has yet to pool. One that
 * is declared lost too early still has its disk, so the group waits for it to start again. If it
 * never will, the operator says so by restarting this server.
 */
final class Unpooled {
  private static final Logger LOG = LoggerFactory.getLogger(Unpooled.class);

  private final Member member;
  private final Host host;
  private final Set<Integer> reported = new TreeSet<>();
  private final Set<Integer> pooled = new TreeSet<>();
  private List<String> warnedOf = List.of();

  Unpooled(Member member) {
    this.member = member;
    host = member.host;
  }

  void heard(LogReport report) {
    int server = report.from().server();
    if (report.flaw() != Flaw.NONE && member.group().holders().contains(server)) {
      reported.add(server);
    }
  }

  void pooled(Collection<LogReport> sources) {
    sources.forEach(each -> pooled.add(each.from().server()));
  }

  void clear() {
    reported.clear();
    pooled.clear();
    warnedOf = List.of();
  }

  /** Whether one was declared lost, and no server of its name has joined since. */
  boolean anyIsAway() {
    List<String> away =
        reported.stream()
            .filter(server -> !pooled.contains(server))
            .map(host::name)
            .filter(
                name -> requireNonNull(host.map.serverNamed(name)).state() == ServerInfo.State.GONE)
            .toList();
    if (!away.isEmpty() && !away.equals(warnedOf)) {
      LOG.error(
          "Group {} waits for {}, declared lost before its damaged copy was read. Start it again on"
              + " the same disk, or restart this server to go on without that copy",
          member.id,
          away);
    }
    warnedOf = away;
    return !away.isEmpty();
  }
}
