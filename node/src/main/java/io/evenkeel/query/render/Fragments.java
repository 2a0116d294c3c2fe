package io.evenkeel.query.render;

import io.evenkeel.query.render.HighlightSpans.Mark;
import io.evenkeel.query.render.Passages.Passage;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.PassageScorer;

/**
 * How a field is cut into highlighted fragments.
 *
 * @param size the length to aim for, 0 for one sentence each, or {@link Passages#WHOLE}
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

  private static final PassageScorer SCORER = new PassageScorer();

  private record Scored(Passage passage, float score) {}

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

  /** The same for a field whose values are shown whole. */
  Fragments uncut() {
    return new Fragments(
        preTag,
        postTag,
        Passages.WHOLE,
        count,
        noMatchSize,
        bestFirst,
        escapeHtml,
        requireFieldMatch);
  }

  /**
   * The fragments to show of a field's values. {@code room} hears of their characters, and may
   * throw.
   */
  List<String> cut(List<String> values, List<Mark> marks, LongConsumer room) {
    if (marks.isEmpty()) {
      return noMatchSize == 0
          ? List.of()
          : values.stream()
              .filter(value -> !value.isEmpty())
              .limit(1)
              .map(value -> encode(Passages.start(value, noMatchSize).trim(), room))
              .toList();
    }
    String text = values.size() == 1 ? values.getFirst() : String.join(" ", values);
    List<Passage> passages = Passages.split(values, marks, count == 0 ? Passages.WHOLE : size);
    if (bestFirst || (count > 0 && passages.size() > count)) {
      passages = best(passages, marks, text.length());
    }
    return passages.stream().map(passage -> format(text, passage, room)).toList();
  }

  /** Scores passages as Lucene does: for rare words, for many of them, and for coming early. */
  private List<Passage> best(List<Passage> passages, List<Mark> marks, int textLength) {
    IntIntHashMap inText = countWords(marks);
    List<Scored> scored = new ArrayList<>();
    for (Passage passage : passages) {
      double sum = 0;
      for (var word : countWords(passage.marks())) {
        sum +=
            SCORER.tf(word.value, passage.end() - passage.start())
                * SCORER.weight(textLength, inText.get(word.key));
      }
      scored.add(new Scored(passage, (float) (sum * SCORER.norm(passage.start()))));
    }
    Stream<Passage> best =
        scored.stream()
            .sorted(Comparator.comparingDouble(each -> -each.score()))
            .limit(count == 0 ? Integer.MAX_VALUE : count)
            .map(Scored::passage);
    return (bestFirst ? best : best.sorted(Comparator.comparingInt(Passage::start))).toList();
  }

  private static IntIntHashMap countWords(List<Mark> marks) {
    var counts = new IntIntHashMap();
    marks.forEach(mark -> counts.addTo(mark.word(), 1));
    return counts;
  }

  private String format(String text, Passage passage, LongConsumer room) {
    List<Mark> marks = passage.marks();
    var out = new StringBuilder(2 * (passage.end() - passage.start()));
    int at = passage.start();
    for (int i = 0; i < marks.size(); i++) {
      int start = marks.get(i).start();
      int end = marks.get(i).end();
      while (i + 1 < marks.size() && marks.get(i + 1).start() < end) {
        end = Math.max(end, marks.get(++i).end());
      }
      out.append(encode(text.substring(at, start), room)).append(preTag);
      out.append(encode(text.substring(start, end), room)).append(postTag);
      room.accept((long) preTag.length() + postTag.length());
      at = end;
    }
    return out.append(encode(text.substring(at, Math.max(at, passage.end())), room))
        .toString()
        .trim();
  }

  private String encode(String text, LongConsumer room) {
    String encoded = escapeHtml ? SimpleHTMLEncoder.htmlEncode(text) : text;
    room.accept(encoded.length());
    return encoded;
  }
}
