package io.evenkeel.placement.bank;

import io.evenkeel.placement.bank.BankMessage.Bulletin;
import io.evenkeel.placement.bank.BankMessage.Open;
import io.evenkeel.placement.bank.BankMessage.Statement;
import io.evenkeel.runtime.Loop;

/** An inner node of the tree, for one term. To its parent it looks like one large server. */
final class InnerNode {
  final Open open;
  private final Post post;
  private final Link link;
  private final ChildTotals children;
  private final Beat statements;
  private boolean urgent;

  InnerNode(Open open, int self, Loop loop, Post post) {
    this.open = open;
    this.post = post;
    children = new ChildTotals(open, self, loop, post);
    link = Link.toParent(open.parent(), children.book, loop);
    statements = new Beat(loop, Beat.SLOW, this::report);
    statements.after(0);
  }

  void take(Statement statement) {
    if (children.take(statement) && statement.urgent()) {
      urgent = true;
      statements.after(link.gapFrom(children.quickGap()));
    }
  }

  void take(Bulletin bulletin) {
    if (link.accept(bulletin.stamp())) {
      children.outlook = bulletin.outlook();
      if (bulletin.orders() != null) {
        children.order(bulletin.orders());
      }
      children.terms.take(bulletin.terms(), link, _ -> {});
      children.received.takeRises(bulletin.granted(), link, children::grant);
      children.tellNow();
      if (urgent) {
        statements.after(link.gapFrom(children.quickGap()));
      }
    }
    if (link.needsRepair()) {
      statements.after(Beat.QUICK);
    }
  }

  private void report() {
    Summary summary = children.total();
    Link.Stamp stamp = link.stamp(children.book.endEdition());
    link.send(
        post,
        new Statement(
            open.term(),
            open.level() + 1,
            open.seat(),
            stamp,
            summary,
            children.totals.changedSince(stamp.since()),
            children.takeNews(),
            urgent));
    urgent = false;
  }

  void close() {
    statements.stop();
    children.close();
  }
}
