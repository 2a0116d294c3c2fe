package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Fields that few listings or objects have, among many fields. */
class SparseFieldsTest {
  /** Each {@code #} in a value stands for a digit. The searches are of the field {@code f0}. */
  record Kind(String mapping, String value, List<String> searches) {}

  static final List<Kind> KINDS =
      List.of(
          new Kind(
              "'long'",
              "#",
              List.of(
                  "'query':{'range':{'f0':{'gte':4}}}",
                  "'sort':'f0'",
                  "'sort':{'f0':{'order':'desc','missing':5}}",
                  "'query':{'function_score':{'gauss':{'f0':{'origin':0,'scale':3}}}}",
                  "'aggs':{'a':{'stats':{'field':'f0'}},'b':{'range':{'field':'f0','ranges':[{'to':5}]}}}")),
          new Kind(
              "'double'",
              "[#,#.5]",
              List.of("'sort':'f0'", "'aggs':{'a':{'terms':{'field':'f0'}}}")),
          new Kind(
              "'geo_point'",
              "'#,#'",
              List.of(
                  "'query':{'geo_distance':{'distance':'500km','f0':'4,4'}}",
                  "'sort':{'_geo_distance':{'f0':'0,0'}}",
                  "'query':{'function_score':{'gauss':{'f0':{'origin':'0,0','scale':'300km'}}}}")),
          new Kind(
              "'keyword'",
              "'k#'",
              List.of(
                  "'query':{'prefix':{'f0':'k'}}",
                  "'sort':'f0'",
                  "'aggs':{'a':{'terms':{'field':'f0','missing':'none'}},'b':{'terms':{'field':'f0'}}}")),
          new Kind(
              "'text'",
              "'a # b # a b'",
              List.of(
                  "'query':{'match':{'f0':'1 2 a'}}", "'query':{'match_phrase':{'f0':'a b'}}",
                  "'query':{'match_phrase':{'f0':{'query':'a b a','slop':3}}}",
                      "'query':{'match_phrase':{'f0':{'query':'b a','slop':2}}}")),
          new Kind(
              "'knn_vector','dimension':2",
              "[#,#]",
              List.of("'query':{'knn':{'f0':{'vector':[1,2],'k':20}}}")));

  private static final int FIELDS = 400;

  private final Random random = new Random(1);

  @ParameterizedTest
  @FieldSource("KINDS")
  void aBaseDoesNotGrowWithItsObjectsTimesItsFields(Kind kind) {
    Schema schema = schema("'places':{'type':'nested','properties':{" + fields(kind) + "}}");
    String objects = each(10_000, n -> n < FIELDS ? object(kind, n) : "{}");

    List<LiveSegment> base =
        SmallIndex.folded(deltas(schema, 0, 1, _ -> "{'places':[" + objects + "]}"));

    assertThat(base.getFirst().segment().bytes()).isLessThan(FIELDS * 10_000 / 2);
  }

  @ParameterizedTest
  @FieldSource("KINDS")
  void aBaseAnswersAsItsDeltasDidAndSoDoesTheNextBase(Kind kind) {
    Schema schema = schema(fields(kind));
    List<LiveSegment> first = deltas(schema, 0, 6000, _ -> object(kind, random.nextInt(100)));
    List<LiveSegment> later = deltas(schema, 6000, 6100, _ -> object(kind, random.nextInt(10)));
    List<LiveSegment> base = SmallIndex.folded(first);
    List<LiveSegment> next = SmallIndex.folded(both(base, later));

    var parser = new SearchParser("jobs", schema, new NoStatistics(), 0);
    for (String search : both(kind.searches, List.of("'query':{'exists':{'field':'f0'}}"))) {
      Plan plan = parser.search(bytes("{'size':100," + search + "}"), Map.of()).nextToRun().plan();
      assertThat(SmallIndex.search(base, plan).total()).as(search).isPositive();
      assertThat(SmallIndex.comparableAnswer(base, plan))
          .as(search)
          .isEqualTo(SmallIndex.comparableAnswer(first, plan));
      assertThat(SmallIndex.comparableAnswer(next, plan))
          .as(search)
          .isEqualTo(SmallIndex.comparableAnswer(both(first, later), plan));
    }
  }

  private String object(Kind kind, int field) {
    String value =
        kind.value
            .chars()
            .mapToObj(c -> Character.toString(c == '#' ? '0' + random.nextInt(10) : c))
            .collect(joining());
    return "{'f" + field + "':" + value + "}";
  }

  private static String fields(Kind kind) {
    return each(FIELDS, n -> "'f" + n + "':{'type':" + kind.mapping + "}");
  }

  private static Schema schema(String properties) {
    return Schema.parse(Schema.define(bytes("{'mappings':{'properties':{" + properties + "}}}")));
  }

  private static List<LiveSegment> deltas(
      Schema schema, int from, int to, IntFunction<String> source) {
    return SmallIndex.deltas(
        schema,
        IntStream.range(from, to)
            .mapToObj(n -> SmallIndex.listing(n, bytes(source.apply(n))))
            .toList());
  }

  private static <T> List<T> both(List<T> some, List<T> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }

  private static String each(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
