package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.search.Scorer;
import org.jspecify.annotations.Nullable;

/** Finds a phrase with slop by a segment's own counter, and asks Lucene where that is unsure. */
final class SlopCheck extends LuceneClause {
  /** The counter reads this many positions around every occurrence of a word, at the most. */
  private static final int MOST_REACH = 30;

  private record Word(PostingsClause term, int position) {}

  private final Node.Phrase phrase;
  private final PhraseIndex.NearCounter counter;

  private SlopCheck(
      Node.Phrase phrase,
      PhraseIndex.NearCounter counter,
      Scorer scorer,
      boolean scored,
      Scratch scratch) {
    super(scorer, scored, scratch);
    this.phrase = phrase;
    this.counter = counter;
  }

  /** Null if the phrase or the field is not one for the counter. The scorer is Lucene's for it. */
  static @Nullable Clause of(
      Node.Phrase phrase, Segment in, Scorer scorer, boolean scored, Scratch scratch) {
    TermField field = in.terms(phrase.field());
    PhraseIndex index = field == null ? null : field.phrases();
    if (field == null || index == null || !suits(phrase)) {
      return null;
    }
    List<Word> words = new ArrayList<>();
    for (Node.Phrase.Word word : phrase.words()) {
      Postings postings = field.postings(scratch.utf8(word.text()), scratch.buffer);
      if (postings == null) {
        return Clause.NONE;
      }
      words.add(new Word(new PostingsClause(postings, field.slots()), word.position()));
    }
    words.sort(Comparator.comparingDouble(word -> word.term().cost));
    Word anchor = words.getFirst();
    List<Word> others = words.subList(1, words.size());
    PhraseIndex.NearCounter counter =
        index.nearCounter(
            anchor.term().postings,
            others.stream().mapToInt(word -> word.term().postings.number()).toArray(),
            others.stream().mapToInt(word -> word.position() - anchor.position()).toArray(),
            phrase.slop());
    var check = new SlopCheck(phrase, counter, scorer, scored, scratch);
    List<Clause> required = new ArrayList<>(List.of(check));
    words.forEach(word -> required.add(word.term()));
    return new Scoring(AllOf.of(required), check.ceiling) {
      @Override
      public void score(int[] slots, int count, float[] out) {
        check.score(slots, count, out);
      }
    };
  }

  private static boolean suits(Node.Phrase phrase) {
    List<Node.Phrase.Word> words = phrase.words();
    return words.size() > 1
        && Phrases.canFind(words, false)
        && words.getLast().position() - words.getFirst().position() + phrase.slop() <= MOST_REACH
        && words.stream().map(Node.Phrase.Word::text).distinct().count() == words.size();
  }

  @Override
  void judge(int[] slots, int count, int[] scoreBits) {
    float[] frequencies = new float[count];
    int[] norms = scoreBits;
    counter.count(slots, count, frequencies, norms);
    float[] byNorm = scratch.lengthFactors(phrase.averageLength());
    for (int i = 0; i < count; i++) {
      float frequency = frequencies[i];
      if (frequency > 0) {
        float score = Bm25.score(phrase.weight(), frequency, byNorm[norms[i] & 0xFF]);
        scoreBits[i] = Float.floatToRawIntBits(score);
      } else {
        scoreBits[i] = frequency == 0 ? NO_MATCH : ask(slots[i]);
      }
    }
  }
}
