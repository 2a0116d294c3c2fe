package io.evenkeel.placement.bank;

import io.evenkeel.placement.bank.BankMessage.Bulletin;
import io.evenkeel.placement.bank.BankMessage.Open;
import io.evenkeel.placement.bank.BankMessage.Rows;
import io.evenkeel.placement.bank.BankMessage.Statement;
import io.evenkeel.placement.bank.Book.Sheet;
import io.evenkeel.placement.steering.News;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The lower side of a branch or of the root: its children's last figures, their totals, and the
 * terms and credit that it passes down.
 */
final class ChildTotals {
  private static final int MOST = 24;

  /** Scarce credit goes to the fullest child first, but for one such turn in four. */
  private static final long TURN_NANOS = Duration.ofMillis(500).toNanos();

  private final class Child {
    final Open open;
    final Link link;
    final Sheet figures = book.new Sheet(Figures.WIDTH);
    final Sheet granted = book.new Sheet(1);
    @Nullable Summary summary;
    boolean late;

    Child(Open open, int host) {
      this.open = open;
      link = new Link(host, 0, book, loop);
    }

    int wish(int row) {
      return late ? 0 : Math.max(0, figures.get(row, Figures.ASKED) - granted.get(row, 0));
    }

    boolean isStarved(int row) {
      return (figures.get(row, Figures.SHORT) & Figures.STARVED) != 0;
    }
  }

  final Book book = new Book();
  final Sheet terms = book.new Sheet(Terms.WIDTH);

  /** The credit that has come from above. */
  final Sheet received = book.new Sheet(1);

  /** As of the last {@link #total}. */
  final Sheet totals = book.new Sheet(Figures.WIDTH);

  Outlook outlook = Outlook.NONE;
  private Orders orders = Orders.NONE;
  private long ordersChangedIn;

  private final Loop loop;
  private final Post post;
  private final List<Child> all = new ArrayList<>();
  private final BitSet changed = new BitSet();
  private final Beat bulletins;
  private Child[] counted = {};
  private @Nullable List<Child> inTurn;
  private final List<News> news = new ArrayList<>();
  private int totalled;

  /** Shares out the servers of a node that is on {@code self}. */
  ChildTotals(Open own, int self, Loop loop, Post post) {
    this.loop = loop;
    this.post = post;
    int[] servers = own.servers();
    int parts = Math.min(servers.length, fanOut(servers.length, own.level()));
    for (int seat = 0; seat < parts; seat++) {
      int[] under =
          Arrays.copyOfRange(
              servers, seat * servers.length / parts, (seat + 1) * servers.length / parts);
      var open =
          new Open(own.term(), own.level() - 1, self, seat, under, own.shunned(), own.dropped());
      all.add(new Child(open, hostOf(open)));
    }
    bulletins = new Beat(loop, Beat.SLOW, this::tell);
    bulletins.after(0);
  }

  /** The level of the root of so many servers. */
  static int levelsFor(int servers) {
    return servers <= MOST ? 1 : 1 + levelsFor(Math.ceilDiv(servers, MOST));
  }

  private static int fanOut(int servers, int levels) {
    return levels == 1 ? servers : (int) Math.ceil(Math.pow(servers, 1.0 / levels));
  }

  /** The first servers of a range have other duties. Each level takes another from the middle. */
  private static int hostOf(Open open) {
    int[] servers = open.servers();
    int from = servers.length / 2 + open.level();
    return IntStream.range(from, from + servers.length)
        .map(at -> servers[at % servers.length])
        .filter(server -> !open.shunned().contains(server))
        .findFirst()
        .orElse(servers[0]);
  }

  /** Returns whether it was new. */
  boolean take(Statement statement) {
    loop.requireInLoop();
    Child child = all.get(statement.seat());
    boolean first = !child.link.hasMet();
    boolean accepted = child.link.accept(statement.stamp());
    if (accepted) {
      child.summary = statement.summary();
      child.figures.take(statement.figures(), child.link, changed::set);
      if (!statement.news().isEmpty()) {
        news.add(statement.news());
      }
    }
    if (child.link.needsRepair() || (first && outlook.version() > 0)) {
      bulletins.after(Beat.QUICK);
    }
    return accepted;
  }

  /** The gap until the next total, while writes wait for it. */
  long quickGap() {
    return Beat.quickFor(outlook, book.size(), totalled / 2);
  }

  News takeNews() {
    loop.requireInLoop();
    News taken = news.isEmpty() ? News.NONE : News.merged(news);
    news.clear();
    return taken;
  }

  /** Brings the totals up to date, and returns the summary that goes with them. */
  Summary total() {
    loop.requireInLoop();
    Summary summary = Summary.absent(0);
    var included = new ArrayList<Child>();
    for (Child child : all) {
      child.late = child.link.isLate();
      int size = child.open.servers().length;
      Summary own = child.late && outlook.leavesOut() ? null : child.summary;
      if (own != null) {
        included.add(child);
        summary = summary.merge(own);
      }
      if (child.late) {
        summary =
            summary.merge(
                Summary.lateBehind(
                    child.link.peer, child.open.level() > 0, size, own == null ? size : 0));
      } else if (own == null) {
        summary = summary.merge(Summary.absent(size));
      }
    }
    if (!included.equals(Arrays.asList(counted))) {
      counted = included.toArray(Child[]::new);
      changed.set(0, book.size());
    }
    changed.stream().forEach(this::total);
    totalled = changed.cardinality();
    changed.clear();
    inTurn = null;
    return summary;
  }

  private void total(int row) {
    int paid = received.get(row, 0);
    int asked = paid;
    int sum = 0;
    int most = 0;
    int lacking = 0;
    for (Child child : counted) {
      paid += child.figures.get(row, Figures.PAID) - child.granted.get(row, 0);
      asked += child.wish(row);
      sum += child.figures.get(row, Figures.SUM);
      most = Math.max(most, child.figures.get(row, Figures.MOST));
      lacking |= child.late ? 0 : child.figures.get(row, Figures.SHORT);
    }

    totals.set(row, Figures.PAID, paid);
    totals.set(row, Figures.ASKED, asked);
    totals.set(row, Figures.SUM, sum);
    totals.set(row, Figures.MOST, most);
    totals.set(row, Figures.SHORT, lacking);
  }

  /** Meets the children's wishes with up to so much credit. The rest goes back to the bank. */
  void grant(int row, int amount) {
    loop.requireInLoop();
    changed.set(row);
    long wished = 0;
    for (Child child : counted) {
      wished += child.wish(row);
    }
    if (wished <= amount) {
      for (Child child : counted) {
        give(child, row, amount);
      }
      return;
    }
    int left = amount;
    for (Child child : inTurn()) {
      if (child.isStarved(row)) {
        int part = (int) Math.ceilDiv((long) amount * child.wish(row), wished);
        left -= give(child, row, Math.min(left, part));
      }
    }
    for (Child child : inTurn()) {
      left -= give(child, row, child.isStarved(row) ? left : 0);
    }
    for (Child child : inTurn()) {
      left -=
          give(
              child,
              row,
              Math.min(left, (int) Math.ceilDiv((long) amount * child.wish(row), wished)));
    }
  }

  private static int give(Child child, int row, int most) {
    int given = Math.min(most, child.wish(row));
    child.granted.set(row, 0, child.granted.get(row, 0) + given);
    return given;
  }

  /** One order serves all words, since a delete needs credit for all of its words on one server. */
  private List<Child> inTurn() {
    if (inTurn == null) {
      int[] scarce =
          IntStream.range(0, book.size())
              .filter(row -> (totals.get(row, Figures.SHORT) & Figures.STARVED) != 0)
              .toArray();
      long[] fullness = new long[all.size()];
      for (Child child : counted) {
        fullness[child.open.seat()] =
            Arrays.stream(scarce).mapToLong(row -> child.figures.get(row, Figures.MOST)).sum();
      }
      inTurn = new ArrayList<>(Arrays.asList(counted));
      inTurn.sort(Comparator.comparingLong(child -> -fullness[child.open.seat()]));
      long turn = loop.nowNanos() / TURN_NANOS;
      Collections.rotate(inTurn, turn % 4 == 0 ? (int) (turn / 4) : 0);
    }
    return inTurn;
  }

  Orders orders() {
    return orders;
  }

  void order(Orders next) {
    loop.requireInLoop();
    orders = next;
    ordersChangedIn = book.edition();
  }

  void tellNow() {
    loop.requireInLoop();
    bulletins.after(0);
  }

  private void tell() {
    long edition = book.endEdition();
    var changesSince = new HashMap<Long, Rows>();
    for (Child child : all) {
      if (!child.link.hasMet()) {
        child.link.send(post, child.open);
        continue;
      }
      Link.Stamp stamp = child.link.stamp(edition);
      child.link.send(
          post,
          new Bulletin(
              child.open.term(),
              child.open.level(),
              stamp,
              outlook,
              ordersChangedIn > stamp.since() ? orders : null,
              changesSince.computeIfAbsent(stamp.since(), terms::changedSince),
              child.granted.changedSince(stamp.since())));
    }
  }

  void close() {
    loop.requireInLoop();
    bulletins.stop();
  }
}
