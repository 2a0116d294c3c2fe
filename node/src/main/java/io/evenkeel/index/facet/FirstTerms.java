package io.evenkeel.index.facet;

import io.evenkeel.index.match.FuzzyTerms;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AggPartial.Expanded.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Finds the first terms that a fuzzy or unfinished word stands for, among some listings' terms. */
final class FirstTerms {
  private record Candidate(Choice choice, int number) {}

  private FirstTerms() {}

  static AggPartial.Expanded of(AggPlan.Expand plan, Matches matches, Scratch scratch) {
    var all = new AggPartial.Expanded(List.of(), plan.most());
    for (Matches.Part part : matches.parts()) {
      TermField field = part.segment().terms(plan.field());
      if (field != null && field.size() > 0) {
        Stream<Candidate> inOrder =
            plan.word() instanceof Node.Prefix prefix
                ? completions(new BytesRef(prefix.prefix()), field, scratch)
                : nearest((Node.Fuzzy) plan.word(), field, part.segment(), scratch);
        List<Choice> first =
            inOrder
                .filter(term -> isIn(part, field, term.number, scratch))
                .limit(plan.most())
                .map(Candidate::choice)
                .toList();
        all = all.plus(new AggPartial.Expanded(first, plan.most()));
      }
    }
    return all;
  }

  private static Stream<Candidate> completions(BytesRef prefix, TermField field, Scratch scratch) {
    return IntStream.range(field.ceiling(prefix, scratch.bytes), field.size())
        .map(field::numberAt)
        .takeWhile(number -> StringHelper.startsWith(field.term(number, scratch.bytes), prefix))
        .mapToObj(
            number ->
                new Candidate(
                    new Choice(field.term(number, scratch.bytes).utf8ToString(), 1), number));
  }

  private static Stream<Candidate> nearest(
      Node.Fuzzy word, TermField field, Segment in, Scratch scratch) {
    List<Candidate> found = new ArrayList<>();
    FuzzyTerms.forEach(
        word,
        field,
        in,
        scratch,
        (number, nearness) -> {
          String term = field.term(number, scratch.bytes).utf8ToString();
          found.add(new Candidate(new Choice(term, nearness), number));
        });
    return found.stream().sorted((a, b) -> Choice.ORDER.compare(a.choice, b.choice));
  }

  /** A segment also has the terms of replaced listings, and of those that others answer for. */
  private static boolean isIn(Matches.Part part, TermField field, int number, Scratch scratch) {
    var mark = scratch.mark();
    Slots having = scratch.sets.take();
    scratch.budget.spend(Long.bitCount(part.set().runs));
    field.postings(number, scratch.buffer).match(part.set(), having);
    boolean any = !having.isEmpty();
    scratch.release(mark);
    return any;
  }
}
