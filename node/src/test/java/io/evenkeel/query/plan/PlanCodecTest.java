package io.evenkeel.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanCodecTest {
  private static final Node NURSE = new Node.Term("title", "nurse", 2, 4);
  private static final Node NIGHT = new Node.Term("title", "nüchtern", 3, 4);
  private static final Node QUERY =
      new Node.Bool(
          List.of(new Node.DisMax(List.of(all(NURSE, NIGHT), new Node.Prefix("body", "nu")), 0.3f)),
          List.of(
              new Node.Phrase(
                  "body",
                  List.of(new Node.Phrase.Word("a", 0), new Node.Phrase.Word("b", 2)),
                  1,
                  5,
                  300)),
          List.of(new Node.Distance("place", 1, -2, 3), new Node.NumberRange("pay", -4, 5)),
          List.of(new Node.TermSet("kind", List.of("", "x"))),
          0);

  @Test
  void unscoredWordsOfOneFieldAreJoinedOnlyWhereNoMatchChanges() {
    Node a = new Node.TermSet("title", List.of("a"));
    Node b = new Node.TermSet("title", List.of("b"));
    Node either = new Node.TermSet("title", List.of("b", "c"));

    assertThat(TermPacking.packed(new Node.Bool(List.of(), List.of(), List.of(a, b), List.of(), 0)))
        .isEqualTo(new Node.Words("title", true, 1, PackedTerms.of(List.of("a", "b"))));
    assertThat(
            TermPacking.packed(
                new Node.Bool(List.of(), List.of(a, either), List.of(), List.of(), 1)))
        .isEqualTo(new Node.Words("title", false, 1, PackedTerms.of(List.of("a", "b", "c"))));
    for (Node other : List.of(either, new Node.TermSet("body", List.of("b")))) {
      Node packed =
          TermPacking.packed(new Node.Bool(List.of(), List.of(), List.of(a, other), List.of(), 0));
      assertThat(((Node.Bool) packed).filter()).hasSize(2);
    }
  }

  @Test
  void plansThatShareSomeOfTheirListsKeepTheirOwnPages() {
    List<SortKey> changing = new ArrayList<>();
    List<SortKey> byScore = List.of(new SortKey.Score(true));
    List<AggPlan> facets = plan(Node.ALL, NURSE, "kind").aggs();
    for (int round = 0; round < 3; round++) {
      changing.add(new SortKey.Score(false));
      for (List<SortKey> sort : List.of(byScore, changing)) {
        for (List<AggPlan> aggs : List.of(facets, List.<AggPlan>of())) {
          for (boolean scored : List.of(true, false)) {
            var plan = new Plan(Node.ALL, null, sort, List.of(), round, scored, aggs);
            assertThat(PlanCodec.decode(PlanCodec.encode(plan))).isEqualTo(plan);
          }
        }
      }
    }
  }

  @Test
  void aServerReadsThePlanWithItsTermsPacked() {
    assertThat(PlanCodec.decode(PlanCodec.encode(plan(QUERY, NURSE, "kind"))))
        .isEqualTo(plan(TermPacking.packed(QUERY), TermPacking.packed(NURSE), "kind"));
  }

  @Test
  void joinsOnlyDistinctTermsOfOneField() {
    assertThat(TermPacking.packed(all(NURSE, NIGHT)))
        .isEqualTo(
            new Node.Words("title", true, 4, PackedTerms.of(List.of("nüchtern", "nurse"), 3, 2)));
    assertThat(TermPacking.packed(all(NURSE, new Node.Term("title", "nurse", 1, 4))))
        .isInstanceOf(Node.Bool.class);
    assertThat(TermPacking.packed(all(NURSE, new Node.Term("body", "day", 1, 4))))
        .isInstanceOf(Node.Bool.class);
  }

  @Test
  void tellsApartMoreFieldsAndFacetsThanItRemembers() {
    for (int i = 0; i < 10_000; i++) {
      String field = "f" + i % 5_000;
      Plan plan = plan(new Node.NumberRange(field, 0, i), Node.ALL, field);
      assertThat(PlanCodec.decode(PlanCodec.encode(plan))).isEqualTo(plan);
    }
  }

  @Test
  void refusesAPlanThatIsCutShort() {
    byte[] whole = PlanCodec.encode(plan(QUERY, NURSE, "kind"));
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> PlanCodec.decode(cut)).isInstanceOf(MalformedException.class);
    }
  }

  private static Node all(Node... terms) {
    return new Node.Bool(List.of(terms), List.of(), List.of(), List.of(), 0);
  }

  private static Plan plan(Node query, Node postFilter, String facet) {
    return new Plan(
        query,
        postFilter,
        List.of(new SortKey.Numeric("pay", true, true, 0)),
        List.of(SortValue.of(7)),
        3,
        true,
        List.of(new AggPlan.Terms(facet, false, 9, AggPlan.Order.COUNT_DESCENDING, List.of())));
  }
}
