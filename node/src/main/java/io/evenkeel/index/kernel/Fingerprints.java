package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PackedTerms;
import java.util.List;

/**
 * Quick hashes of the queries whose matches may be kept. They only say what is worth looking up, so
 * different queries may share one.
 */
final class Fingerprints {
  /**
   * That of a query with a part that is not listed here. What is listed must judge each slot by
   * itself, the same way every time, and never fail on one, since it is run on dead slots too.
   */
  static final long NONE = 0;

  private Fingerprints() {}

  static long of(Node node) {
    return switch (node) {
      case Node.Words n -> mix(terms(n.terms()), n.field().hashCode() + (n.all() ? 1 : 0));
      case Node.Bool n -> each(n.mustNot(), each(n.filter(), each(n.should(), each(n.must(), 1))));
      case Node.DisMax n -> each(n.choices(), 2);
      case Node.Distance n ->
          mix(mix(mix(3, bits(n.latitude())), bits(n.longitude())), bits(n.meters()));
      case Node.NumberRange n -> mix(mix(4, n.min()), n.max());
      case Node.Phrase n -> phrase(n);
      case Node.Constant n -> mix(of(n.filter()), 5);
      case Node.All _, Node.Exists _, Node.Box _, Node.NumberSet _ -> mix(6, node.hashCode());
      case Node.Synonyms _, Node.Prefix _, Node.Fuzzy _ -> mix(7, node.hashCode());
      default -> NONE;
    };
  }

  private static long terms(PackedTerms terms) {
    long hash = 8;
    for (int i = 0; i < terms.count(); i++) {
      hash = mix(hash, terms.hash(i) + Float.floatToRawIntBits(terms.weight(i)));
    }
    return hash;
  }

  /** Lucene runs some with slop or stacked words, and a long text can take those past a limit. */
  private static long phrase(Node.Phrase phrase) {
    long hash = phrase.slop() > 0 ? NONE : mix(9, Float.floatToRawIntBits(phrase.weight()));
    List<Node.Phrase.Word> words = phrase.words();
    for (int i = 0; i < words.size(); i++) {
      boolean stacked = i > 0 && words.get(i).position() <= words.get(i - 1).position();
      hash = stacked ? NONE : mix(hash, words.get(i).text().hashCode());
    }
    return hash;
  }

  private static long each(List<Node> nodes, long before) {
    long hash = mix(before, nodes.size());
    for (int i = 0; i < nodes.size() && hash != NONE; i++) {
      long own = of(nodes.get(i));
      hash = own == NONE ? NONE : mix(hash, own);
    }
    return hash;
  }

  private static long bits(double value) {
    return Double.doubleToRawLongBits(value);
  }

  /** It is {@link #NONE} only if the hash was. */
  private static long mix(long hash, long more) {
    long mixed = (hash + more) * 0x9E37_79B9_7F4A_7C15L;
    return hash == NONE ? NONE : (mixed ^ (mixed >>> 29)) | 1;
  }
}
