package io.evenkeel.index.match;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Of slots that have all the words of a phrase with slop, those that have the phrase. A base's
 * counter settles most of them, and the others are counted from all their words' positions.
 */
final class SlopCheck extends Filter {
  /** The counter reads around every occurrence of a word, so it suits only tight phrases. */
  private static final int MOST_REACH = 30;

  private static final int MOST_KEPT_POSITIONS = 256;

  /** A word, and a cursor over the places where it would have the phrase start in one listing. */
  private static final class Word {
    private final PostingsClause term;
    private final int position;
    private final IntArrayList found = new IntArrayList();
    private int at;

    Word(PostingsClause term, int position) {
      this.term = term;
      this.position = position;
    }

    int start() {
      return found.buffer[at] - position;
    }
  }

  private final Node.Phrase phrase;
  private final TermField field;
  private final Word[] words;
  private final PhraseIndex.@Nullable NearCounter counter;
  private final SlotValues scores;
  private final boolean scored;

  private SlopCheck(
      Node.Phrase phrase, TermField field, Word[] words, boolean scored, Scratch scratch) {
    super(READS_TEXT, 0, scratch);
    this.phrase = phrase;
    this.field = field;
    this.words = words;
    this.scored = scored;
    scores = new SlotValues(scratch.newClauseMemory()::tryCache);
    PhraseIndex index = field.phrases();
    int reach = words[words.length - 1].position - words[0].position + phrase.slop();
    counter = index == null || reach > MOST_REACH ? null : counterOf(index, words, phrase.slop());
  }

  /** Whether it has several words, all different, each at a position of its own. */
  static boolean canFind(Node.Phrase phrase) {
    List<Node.Phrase.Word> words = phrase.words();
    return words.size() > 1
        && Phrases.canFind(words, false)
        && words.stream().map(Node.Phrase.Word::text).distinct().count() == words.size();
  }

  static Clause of(Node.Phrase phrase, Segment in, boolean scored, Scratch scratch) {
    TermField field = in.terms(phrase.field());
    if (field == null) {
      return Clause.NONE;
    }
    var words = new Word[phrase.words().size()];
    List<Clause> required = new ArrayList<>();
    for (int i = 0; i < words.length; i++) {
      Node.Phrase.Word word = phrase.words().get(i);
      Postings postings = field.postings(scratch.utf8(word.text()), scratch.buffer);
      if (postings == null) {
        return Clause.NONE;
      }
      words[i] = new Word(new PostingsClause(postings, field.slots()), word.position());
      required.add(words[i].term);
    }
    var check = new SlopCheck(phrase, field, words, scored, scratch);
    required.add(check);
    Clause matcher = AllOf.of(required.toArray(Clause[]::new));
    return !scored
        ? matcher
        : new Scoring(matcher, phrase.weight()) {
          @Override
          public void score(int[] slots, int count, float[] out) {
            if (check.scores.isWhole()) {
              check.scores.read(slots, count, out, scratch);
            } else {
              var _ = check.countAndScore(slots, count, out);
            }
          }
        };
  }

  private static PhraseIndex.NearCounter counterOf(PhraseIndex index, Word[] words, int slop) {
    Word[] byRarity = words.clone();
    Arrays.sort(byRarity, Comparator.comparingDouble(word -> word.term.cost));
    int[] others = new int[words.length - 1];
    int[] offsets = new int[others.length];
    for (int i = 0; i < others.length; i++) {
      others[i] = byRarity[i + 1].term.postings.number();
      offsets[i] = byRarity[i + 1].position - byRarity[0].position;
    }
    return index.nearCounter(byRarity[0].term.postings, others, offsets, slop);
  }

  @Override
  protected int keep(int[] slots, int count) {
    var mark = scratch.mark();
    float[] found = scratch.floats.take();
    int[] scoreBits = scratch.ints.take();
    float[] frequencies = countAndScore(slots, count, found);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      scoreBits[kept] = Float.floatToRawIntBits(found[i]);
      slots[kept] = slots[i];
      kept += frequencies[i] > 0 ? 1 : 0;
    }
    scores.add(slots, scoreBits, scored ? kept : 0);
    scratch.release(mark);
    return kept;
  }

  /** Writes the scores of some slots that have all the words, and returns their frequencies. */
  private float[] countAndScore(int[] slots, int count, float[] out) {
    int mark = scratch.ints.mark();
    int[] norms = scratch.ints.take();
    float[] frequencies = new float[count];
    if (counter != null) {
      counter.count(slots, count, frequencies, norms);
    }
    float[] byNorm = scratch.lengthFactors(phrase.averageLength());
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      if (counter == null || frequencies[i] == PhraseIndex.NearCounter.UNSURE) {
        frequencies[i] = frequency(slot);
        norms[i] = field.norm(slot);
        dropLongLists();
      }
      scratch.budget.spendOnText(norms[i]);
      out[i] = Bm25.score(phrase.weight(), frequencies[i], byNorm[norms[i] & 0xFF]);
    }
    scratch.ints.release(mark);
    return frequencies;
  }

  /** Otherwise each word of each phrase would keep room for its longest listing. */
  private void dropLongLists() {
    for (Word word : words) {
      if (word.found.size() > MOST_KEPT_POSITIONS) {
        word.found.release();
      }
    }
  }

  /**
   * Groups words into matches as Lucene does. The hindmost word moves on until it has passed the
   * next, and the tightest group that it was in on the way is a match if it is within the slop.
   */
  private float frequency(int slot) {
    int foremost = Integer.MIN_VALUE;
    for (Word word : words) {
      word.found.elementsCount = 0;
      word.at = 0;
      field.positions(slot, word.term.postings.number(), Integer.MAX_VALUE, word.found);
      scratch.budget.spend(1 + word.found.size());
      foremost = Math.max(foremost, word.start());
    }
    float frequency = 0;
    while (true) {
      Word hindmost = words[0];
      int next = Integer.MAX_VALUE;
      for (int i = 1; i < words.length; i++) {
        next = Math.min(next, Math.max(words[i].start(), hindmost.start()));
        hindmost = words[i].start() < hindmost.start() ? words[i] : hindmost;
      }
      int width;
      do {
        width = foremost - hindmost.start();
      } while (++hindmost.at < hindmost.found.size() && hindmost.start() <= next);
      frequency += width <= phrase.slop() ? 1f / (1f + width) : 0;
      if (hindmost.at == hindmost.found.size()) {
        return frequency;
      }
      foremost = Math.max(foremost, hindmost.start());
    }
  }
}
