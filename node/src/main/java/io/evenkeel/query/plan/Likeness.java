package io.evenkeel.query.plan;

import java.util.List;

/**
 * A number by which a server orders a frame's plans, so that those that run the same code and read
 * the same memory follow each other. It changes no answer. See journal/a-real-server.md.
 */
public final class Likeness {
  private static final int ANYWHERE = 1 << 13;
  private static final int FACETS_SHIFT = 11;
  private static final int PHRASE = 1 << 10;
  private static final int SCORED = 1 << 9;
  private static final int TOPIC_BITS = 9;

  private boolean placed;
  private boolean phrase;

  /** A hash of the place to the nearest degree, or else of the first word. */
  private int topic;

  private Likeness() {}

  /** It has 14 bits, and so takes two bytes in a frame. */
  public static int of(Plan plan) {
    var found = new Likeness();
    found.note(plan.query());
    int facets = Math.min(3, (plan.aggs().size() + 1) / 2);
    // Plans with facets, near a place or not, meet in the middle of the order.
    return (found.placed
            ? Math.min(1, facets) << FACETS_SHIFT
            : ANYWHERE | (3 - facets) << FACETS_SHIFT)
        | (found.phrase ? PHRASE : 0)
        | (plan.scored() ? SCORED : 0)
        | (found.topic * 0x9E37_79B1) >>> -TOPIC_BITS;
  }

  private void note(Node node) {
    switch (node) {
      case Node.Term n -> topic = topic == 0 ? n.text().hashCode() : topic;
      case Node.Bool n -> {
        note(n.must());
        note(n.filter());
        note(n.should());
      }
      case Node.DisMax n -> note(n.choices());
      case Node.Distance n -> {
        placed = true;
        topic = (int) (360 * Math.round(n.latitude()) + Math.round(n.longitude()));
      }
      case Node.Phrase _ -> phrase = true;
      case Node.FunctionScore n -> note(n.query());
      default -> {}
    }
  }

  private void note(List<Node> nodes) {
    for (int i = 0; i < nodes.size(); i++) {
      note(nodes.get(i));
    }
  }
}
