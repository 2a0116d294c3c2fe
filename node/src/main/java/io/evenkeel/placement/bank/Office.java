package io.evenkeel.placement.bank;

import io.evenkeel.placement.bank.BankMessage.Bulletin;
import io.evenkeel.placement.bank.BankMessage.Open;
import io.evenkeel.placement.bank.BankMessage.Statement;
import io.evenkeel.placement.bank.BankMessage.Term;
import io.evenkeel.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The nodes of the tree that one server hosts above its teller. Confined to their loop. */
public final class Office {
  private final int self;
  private final Loop loop;
  private final Post post;
  private final Map<Integer, InnerNode> byLevel = new TreeMap<>();
  private Term newest = new Term(Long.MIN_VALUE, 0);
  private long opened;
  private volatile @Nullable Bank bank;

  public Office(int self, Loop loop, Post post) {
    this.self = self;
    this.loop = loop;
    this.post = post;
  }

  /**
   * Starts a term with this server as its root.
   *
   * @param shunned the servers that should host no branch
   * @param dropped words that {@linkplain Bank#mayDrop may leave} the list, ascending
   */
  public Bank open(long mapVersion, int[] servers, List<Integer> shunned, long[] dropped) {
    loop.requireInLoop();
    var term = new Term(mapVersion, ++opened);
    var open =
        new Open(term, ChildTotals.levelsFor(servers.length), self, 0, servers, shunned, dropped);
    var next = new Bank(open, new ChildTotals(open, self, loop, post), loop, bank);
    Bank last = bank;
    bank = next;
    if (last != null) {
      last.close();
    }
    return next;
  }

  /** Ends this server's term as the root, if it has one. */
  public void resign() {
    loop.requireInLoop();
    if (bank != null) {
      bank.close();
      bank = null;
    }
  }

  /** The bank's, if this server is the root. Any thread may ask. */
  public Optional<Lapse> lapse() {
    return Optional.ofNullable(bank).map(Bank::lapse);
  }

  /** Takes a message for any level. Those for the teller only end earlier terms' branches. */
  public void receive(BankMessage message) {
    loop.requireInLoop();
    InnerNode branch = byLevel.get(message.level());
    switch (message) {
      case Open open -> host(open);
      case Bulletin bulletin -> {
        if (branch != null && branch.open.term().equals(bulletin.term())) {
          branch.take(bulletin);
        }
      }
      case Statement statement -> {
        if (bank != null && bank.isFor(statement)) {
          bank.take(statement);
        } else if (branch != null && branch.open.term().equals(statement.term())) {
          branch.take(statement);
        }
      }
    }
  }

  private void host(Open open) {
    if (open.term().isAfter(newest)) {
      newest = open.term();
      byLevel.values().forEach(InnerNode::close);
      byLevel.clear();
    }
    if (open.level() > 0 && open.term().equals(newest)) {
      byLevel.computeIfAbsent(open.level(), _ -> new InnerNode(open, self, loop, post));
    }
  }
}
