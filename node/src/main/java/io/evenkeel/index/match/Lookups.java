package io.evenkeel.index.match;

import io.evenkeel.index.segment.Lines;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PackedTerms;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the places where some searches' terms will be looked up into the cache. One lookup is a
 * chain of cache misses, and a search makes about ten, so made in turn they would take longer than
 * all the rest of it. Here the first link of every chain is fetched together, then the second.
 */
public final class Lookups {
  /** More would push the first out of the cache. */
  private static final int MOST_NODES = 48;

  private final String[] names = new String[MOST_NODES];
  private final PackedTerms[] terms = new PackedTerms[MOST_NODES];
  private int nodes;

  public void fetch(List<ShownSegment> segments, Lines lines) {
    @Nullable TermField[] fields = new TermField[nodes * segments.size()];
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i).segment();
      for (int node = 0; node < nodes; node++) {
        fields[i * nodes + node] = segment.terms(names[node]);
      }
    }
    for (int link = 0; link < TermField.LOOKUP_LINKS; link++) {
      for (int first = 0; first < fields.length; first += nodes) {
        list(fields, first, link, lines);
      }
      lines.fetch();
    }
  }

  private void list(@Nullable TermField[] fields, int first, int link, Lines lines) {
    for (int node = 0; node < nodes; node++) {
      TermField field = fields[first + node];
      PackedTerms ofNode = terms[node];
      for (int term = 0; field != null && term < ofNode.count(); term++) {
        field.expect(ofNode.hash(term), link, lines);
      }
    }
  }

  /** Notes the terms of a query. */
  public void add(Node node) {
    switch (node) {
      case Node.Words n -> add(n.field(), n.terms());
      case Node.Bool n -> {
        add(n.must());
        add(n.filter());
        add(n.should());
        add(n.mustNot());
      }
      case Node.DisMax n -> add(n.choices());
      case Node.Constant n -> add(n.filter());
      case Node.FunctionScore n -> add(n.query());
      case Node.Phrase n -> {
        var texts = new String[Math.min(n.words().size(), Node.Words.MOST)];
        for (int i = 0; i < texts.length; i++) {
          texts[i] = n.words().get(i).text();
        }
        add(n.field(), PackedTerms.of(Arrays.asList(texts)));
      }
      default -> {}
    }
  }

  private void add(List<Node> nodes) {
    for (int i = 0; i < nodes.size(); i++) {
      add(nodes.get(i));
    }
  }

  private void add(String field, PackedTerms ofNode) {
    if (nodes < MOST_NODES) {
      names[nodes] = field;
      terms[nodes++] = ofNode;
    }
  }
}
