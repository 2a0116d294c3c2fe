package io.evenkeel.index.match;

import io.evenkeel.index.match.Occurrences.Counted;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Chooses how one segment is to find one exact phrase. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class Phrases {
  /** Reading a term's postings costs about as much as reading that many listings' texts. */
  private static final int CANDIDATES_PER_COMPLETION = 8;

  /** A word in no more than this part of the listings comes just once in most of them. */
  private static final float MOSTLY_ONCE = 0.6f;

  private final TermField field;
  private final boolean scored;
  private final Scratch scratch;
  private final int[] numbers;
  private final int[] offsets;
  private final @Nullable IntPredicate completes;
  private final List<PostingsClause> words = new ArrayList<>();

  private Phrases(
      TermField field,
      List<Node.Phrase.Word> given,
      boolean prefix,
      boolean scored,
      Scratch scratch) {
    this.field = field;
    this.scored = scored;
    this.scratch = scratch;
    numbers = new int[given.size() - (prefix ? 1 : 0)];
    offsets = new int[given.size()];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = given.get(i).position() - given.getFirst().position();
    }
    completes = prefix ? startingWith(field, new BytesRef(given.getLast().text())) : null;
  }

  /** Whether each word is at a position of its own, and a prefix is not alone. */
  static boolean canFind(List<Node.Phrase.Word> words, boolean prefix) {
    for (int i = 1; i < words.size(); i++) {
      if (words.get(i).position() <= words.get(i - 1).position()) {
        return false;
      }
    }
    return words.size() > (prefix ? 1 : 0);
  }

  /** Adds clauses of which a listing with the phrase matches one, and none if no listing can. */
  static void find(
      TermField field,
      List<Node.Phrase.Word> words,
      boolean prefix,
      boolean scored,
      Scratch scratch,
      List<Counted> out) {
    var phrase = new Phrases(field, words, prefix, scored, scratch);
    for (int i = 0; i < phrase.numbers.length; i++) {
      Postings word = field.postings(scratch.utf8(words.get(i).text()), scratch.buffer);
      if (word == null) {
        return;
      }
      phrase.numbers[i] = word.number();
      phrase.words.add(new PostingsClause(word, field.slots()));
    }
    phrase.find(prefix ? phrase.completed(new BytesRef(words.getLast().text())) : Clause.ALL, out);
  }

  /** The slots that have a completion, or all if to list them costs more than it can save. */
  private Clause completed(BytesRef prefix) {
    if (field.phrases() == null) {
      return Clause.ALL;
    }
    int candidates = words.stream().mapToInt(word -> word.postings.count()).min().orElseThrow();
    int most = Math.min(Prefixes.MOST_TERMS, candidates / CANDIDATES_PER_COMPLETION);
    Clause any = Prefixes.of(field, prefix, most, scratch);
    return any == null ? Clause.ALL : any;
  }

  private void find(Clause among, List<Counted> out) {
    PhraseIndex index = field.phrases();
    if (index == null || offsets[offsets.length - 1] != offsets.length - 1) {
      out.add(scanned(among));
      return;
    }
    Postings stacked = index.stacked(scratch.buffer);
    Clause plain = among;
    if (stacked != null) {
      var irregular = new PostingsClause(stacked, field.slots());
      out.add(scanned(AllOf.of(among, irregular)));
      plain = AllOf.of(among, Not.of(irregular, scratch));
    }
    Counted quick = indexed(index, plain);
    if (quick != null) {
      out.add(quick);
    }
  }

  private Counted scanned(Clause among) {
    return checked(
        new PhraseScan(field, numbers, offsets, completes, scratch.tokens),
        words,
        AllOf.of(AllOf.of(words.toArray(Clause[]::new)), among));
  }

  /** Two common words in a row are asked for as a pair, which is far rarer than either. */
  private @Nullable Counted indexed(PhraseIndex index, Clause among) {
    var required = new Clause[numbers.length + 1];
    required[numbers.length] = among;
    List<PostingsClause> parts = new ArrayList<>(numbers.length);
    PostingsClause anchor = words.getFirst();
    int anchorAt = 0;
    boolean inPair = false;
    int pairs = 0;
    for (int i = 0; i < numbers.length; i++) {
      PostingsClause part = words.get(i);
      Clause pair = i + 1 < numbers.length ? pair(index, i) : null;
      if (pair == Clause.NONE) {
        return null;
      } else if (pair instanceof Occurrences whole && numbers.length == 2 && completes == null) {
        return new Counted(AllOf.of(pair, among), whole);
      } else if (pair instanceof PostingsClause withPostings) {
        part = withPostings;
      }
      required[i] = pair != null ? pair : inPair ? Clause.ALL : part;
      parts.add(part);
      if (part.cost < anchor.cost) {
        anchor = part;
        anchorAt = i;
      }
      inPair = pair != null;
      pairs += inPair ? 1 : 0;
    }
    var counter = index.counter(numbers, completes, anchor.postings, anchorAt);
    if (numbers.length == 3
        && completes == null
        && pairs == 2
        && words.get(1).cost < MOSTLY_ONCE
        && required[0] instanceof Occurrences first
        && required[1] instanceof Occurrences second) {
      counter = new ThreeWordCounter(first, words.get(1), second, counter, scratch);
    }
    return checked(counter, parts, AllOf.of(required));
  }

  /** The slots in which a word is followed by the next, or null if only their texts can tell. */
  private @Nullable Clause pair(PhraseIndex index, int at) {
    if (index.isPaired(numbers[at]) && index.isPaired(numbers[at + 1])) {
      Postings pair = index.pair(numbers[at], numbers[at + 1], scratch.buffer);
      return pair == null ? Clause.NONE : new PostingsClause(pair, field.slots());
    }
    PhraseIndex.PairList list = index.pairList(numbers[at], numbers[at + 1]);
    float peak = Math.min(words.get(at).peak(), words.get(at + 1).peak());
    return list == null ? null : new PairClause(list, field, peak, scratch);
  }

  /** Every slot of {@code candidates} must have all the parts. */
  private Counted checked(
      PhraseIndex.Counter counter, List<PostingsClause> parts, Clause candidates) {
    var check = new PhraseCheck(counter, parts, scored, scratch);
    return new Counted(AllOf.of(candidates, check), check);
  }

  /** A term's spelling is a cache miss away, so each term is judged once. */
  private static IntPredicate startingWith(TermField field, BytesRef prefix) {
    var buffer = new BytesRefBuilder();
    var judged = new BitSet();
    var fits = new BitSet();

    return number -> {
      if (!judged.get(number)) {
        judged.set(number);
        fits.set(number, StringHelper.startsWith(field.term(number, buffer), prefix));
      }
      return fits.get(number);
    };
  }
}
