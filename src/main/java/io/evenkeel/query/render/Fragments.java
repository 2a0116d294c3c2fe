package io.evenkeel.query.render;

import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;

/**
 * How a field is cut into highlighted fragments.
 *
 * @param size the length to aim for, or 0 for one sentence each
 * @param count how many to show, or 0 for whole values
 * @param noMatchSize how much of the start to show if nothing matches
 */
record Fragments(
    String preTag,
    String postTag,
    int size,
    int count,
    int noMatchSize,
    boolean bestFirst,
    boolean escapeHtml,
    boolean requireFieldMatch) {
  private enum Order {
    NONE,
    SCORE
  }

  private enum Encoder {
    DEFAULT,
    HTML
  }

  private record Fragment(String text, Passage passage, int place) {}

  static Fragments parse(Options options) {
    options.allowOnly("type", "unified");
    options.allowOnly("boundary_scanner", "sentence");
    var fragments =
        new Fragments(
            options.texts("pre_tags").stream().findFirst().orElse("<em>"),
            options.texts("post_tags").stream().findFirst().orElse("</em>"),
            options.integer("fragment_size", 100, 0, 1_000_000),
            options.integer("number_of_fragments", 5, 0, Integer.MAX_VALUE),
            options.integer("no_match_size", 0, 0, Integer.MAX_VALUE),
            options.choice("order", Order.NONE) == Order.SCORE,
            options.choice("encoder", Encoder.DEFAULT) == Encoder.HTML,
            options.flag("require_field_match", true));
    if (fragments.preTag.length() + fragments.postTag.length() > 200) {
      throw options.error("tags are limited to 200 characters");
    }
    options.finish();
    return fragments;
  }

  /** The fragments to show, given each value's matches. */
  List<String> cut(List<String> values, List<Passage> matches) {
    List<Fragment> all = new ArrayList<>();
    var scorer = new PassageScorer();
    for (int i = 0; i < values.size(); i++) {
      String value = values.get(i);
      for (Passage passage : Passages.split(value, matches.get(i), count == 0 ? -1 : size)) {
        passage.setScore(scorer.score(passage, value.length()));
        all.add(new Fragment(value, passage, all.size()));
      }
    }
    if (all.isEmpty() && noMatchSize > 0 && !values.isEmpty()) {
      return List.of(encode(Passages.start(values.getFirst(), noMatchSize).trim()));
    }
    Stream<Fragment> best =
        all.stream()
            .sorted(Comparator.comparingDouble(fragment -> -fragment.passage().getScore()))
            .limit(count == 0 ? Integer.MAX_VALUE : count);
    return (bestFirst ? best : best.sorted(Comparator.comparingInt(Fragment::place)))
        .map(this::format)
        .toList();
  }

  private String format(Fragment fragment) {
    Passage passage = fragment.passage();
    String text = fragment.text();
    var out = new StringBuilder();
    int at = passage.getStartOffset();
    for (int i = 0; i < passage.getNumMatches(); i++) {
      int start = passage.getMatchStarts()[i];
      int end = passage.getMatchEnds()[i];
      while (i + 1 < passage.getNumMatches() && passage.getMatchStarts()[i + 1] < end) {
        end = Math.max(end, passage.getMatchEnds()[++i]);
      }
      out.append(encode(text.substring(at, start))).append(preTag);
      out.append(encode(text.substring(start, end))).append(postTag);
      at = end;
    }
    return out.append(encode(text.substring(at, Math.max(at, passage.getEndOffset()))))
        .toString()
        .trim();
  }

  private String encode(String text) {
    return escapeHtml ? SimpleHTMLEncoder.htmlEncode(text) : text;
  }
}
