package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.evenkeel.index.base.SlotContents;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.value.VectorSpace;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The kernel's shortcuts for vectors and second scores give what scoring every match gives. */
class NearestTest {
  private static final int LISTINGS = 5000;

  private final Random random = new Random(39);
  private final List<float[]> vectors = new ArrayList<>();
  private final List<Listing> listings = new ArrayList<>();

  /**
   * They crowd round a few centres, closer than a byte can tell apart, at very different lengths.
   */
  private float[] vector(int dimension) {
    var centre = new Random(random.nextInt(4) * 7919L);
    double length = Math.pow(10, random.nextInt(3) * 3 - 3);
    double spread = Math.pow(10, -random.nextInt(5));
    float[] vector = new float[dimension];
    for (int i = 0; i < dimension; i++) {
      vector[i] = (float) (length * (centre.nextGaussian() + spread * random.nextGaussian()));
    }
    return vector;
  }

  /** A base that has been folded twice, and a delta. Every tenth listing has no vector. */
  private List<LiveSegment> index(VectorSpace space, int dimension) {
    Schema schema =
        Schema.parse(
            Schema.define(
                """
        {"mappings": {"properties": {"n": {"type": "integer"}, "bid": {"type": "rank_feature"},
          "v": {"type": "knn_vector", "dimension": %d, "space_type": "%s"}}}}
        """
                    .formatted(dimension, space)
                    .getBytes(UTF_8)));
    for (int n = 0; n < LISTINGS; n++) {
      vectors.add(n % 10 == 0 ? null : vector(dimension));
      listings.add(
          SmallIndex.listing(
              n,
              "{\"n\":%d,\"bid\":%s,\"v\":%s}"
                  .formatted(
                      n % 100,
                      n % 7 == 0 ? null : 1 + random.nextInt(500),
                      Arrays.toString(vectors.get(n)))
                  .getBytes(UTF_8)));
    }
    var sources =
        new ArrayList<>(SmallIndex.folded(SmallIndex.deltas(schema, listings.subList(0, 2000))));
    sources.addAll(SmallIndex.deltas(schema, listings.subList(2000, 4300)));
    var segments = new ArrayList<>(SmallIndex.folded(sources));
    segments.addAll(SmallIndex.deltas(schema, listings.subList(4300, LISTINGS)));
    return segments;
  }

  @ParameterizedTest
  @CsvSource({"L2, 1", "L2, 70", "COSINESIMIL, 3", "COSINESIMIL, 64", "INNERPRODUCT, 33"})
  void theBestHitsAreTheFirstOfAllHits(VectorSpace space, int dimension) {
    List<LiveSegment> segments = index(space, dimension);
    for (int round = 0; round < 12; round++) {
      Node some = new Node.NumberRange("n", 0, random.nextInt(100));
      Node near = new Node.Near("v", vector(dimension), space, 1.5f);
      Node features = rescored(new Rescoring.Formula.Feature("bid", 40, round % 3));
      for (Node query :
          List.of(
              near,
              Nodes.filtered(near, some),
              Nodes.anyOf(List.of(near, features)),
              features,
              rescored(new Rescoring.Formula.Random(round, null)),
              new Node.Blend(
                  features,
                  round % 4 * 0.7f,
                  Nodes.filtered(near, some),
                  2,
                  List.of(Rescoring.BoostMode.values()).get(round / 2)))) {
        List<Hit> all = SmallIndex.search(segments, Plan.of(query, LISTINGS)).hits();
        assertThat(SmallIndex.search(segments, Plan.of(query, 10)).hits())
            .as("%s", query)
            .isEqualTo(all.subList(0, 10));
        float least = all.get(20).score();
        assertThat(SmallIndex.search(segments, Plan.of(new Node.MinScore(query, least), 0)).total())
            .as("%s", query)
            .isEqualTo(all.stream().filter(hit -> hit.score() >= least).count());
      }
    }
  }

  private static Node rescored(Rescoring.Formula formula) {
    return new Node.FunctionScore(
        Nodes.constant(Node.ALL, 1),
        new Rescoring(
            List.of(new Rescoring.Part(Node.ALL, formula, 1)),
            Rescoring.ScoreMode.FIRST,
            Rescoring.BoostMode.MULTIPLY,
            Float.MAX_VALUE));
  }

  @ParameterizedTest
  @CsvSource({"L2, EUCLIDEAN", "COSINESIMIL, COSINE", "INNERPRODUCT, MAXIMUM_INNER_PRODUCT"})
  void scoresAreLucenes(VectorSpace space, VectorSimilarityFunction lucene) {
    List<LiveSegment> segments = index(space, 20);
    float[] query = vector(20);
    Partial found = SmallIndex.search(segments, Plan.of(new Node.Near("v", query, space, 1), 1000));
    assertThat(found.total()).isEqualTo(LISTINGS / 10 * 9);
    assertThat(found.hits())
        .hasSize(1000)
        .allSatisfy(
            hit ->
                assertThat(hit.score())
                    .isCloseTo(
                        lucene.compare(query, vectors.get((int) hit.seqNo())),
                        withinPercentage(0.01)));
  }

  @Test
  void aMoveCopiesTheVector() {
    Segment base = index(VectorSpace.L2, 5).getFirst().segment();
    for (int slot = 0; slot < 100; slot++) {
      assertThat(SlotContents.of(base, slot).vectors().get("v"))
          .isEqualTo(vectors.get((int) base.seqNo(slot)));
    }
  }
}
