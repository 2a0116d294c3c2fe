package io.evenkeel.query.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SearchScriptTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              json(
                  """
                  {'mappings':{'properties':{'i':{'type':'integer'},'f':{'type':'float'},
                    'd':{'type':'date'},'k':{'type':'keyword'},'b':{'type':'boolean'},
                    'g':{'type':'geo_point'},'m':{'type':'long'},'t':{'type':'text'},
                    's':{'type':'scaled_float','scaling_factor':100},
                    'n':{'type':'nested','properties':{'x':{'type':'long'}}}}}}
                  """)));

  private static final List<LiveSegment> ONE =
      deltas(
          "{'i':7,'f':1.1,'d':'2026-01-05T10:00:00Z','k':['z','a'],'b':true,'g':[10,50],'s':8.04}");

  private static byte[] json(String text) {
    return text.replace('\'', '"').replace('`', '\'').getBytes(UTF_8);
  }

  private static List<LiveSegment> deltas(String... sources) {
    var listings = new ArrayList<Listing>();
    for (String source : sources) {
      listings.add(SmallIndex.listing(listings.size(), json(source)));
    }
    return SmallIndex.deltas(SCHEMA, listings);
  }

  private static String script(String source) {
    return "{'source':%s,'params':{'i':3,'d':0.5,'L':[1,2],'M':{'a':2}}}"
        .formatted(StrictJson.newObject().textNode(source.replace('\'', '`')));
  }

  private static Plan plan(String body) {
    return new SearchParser("jobs", SCHEMA, new NoStatistics(), 0)
        .search(json(body), Map.of())
        .plan();
  }

  private static double valueOf(String source, List<LiveSegment> segments) {
    Plan plan =
        plan("{'sort':{'_script':{'type':'number','script':%s}}}".formatted(script(source)));
    return SmallIndex.search(segments, plan).hits().getFirst().sort().getFirst().asDouble();
  }

  @Test
  void aRepeatedBooleanCountsEachTime() {
    assertThat(valueOf("doc['b'].size()", deltas("{'b':[true,true,false]}")))
        .as("a listing's booleans")
        .isEqualTo(3);
    assertThat(valueOf("doc['b'][1] || !doc['b'][2] ? 0 : 1", deltas("{'b':[true,false,false]}")))
        .isOne();
  }

  /** Each result is that of OpenSearch 3.5. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          doc['i'].value / 2 => 3
          Math.abs(doc['i'].value) / 2 => 3.5
          Math.round(7.2) / 2 => 3
          doc['i'].value * 2147483647 => 15032385529
          params.i * 2147483647 => 2147483645
          doc['f'].value => 1.100000023841858
          doc['s'].value => 8.040000000000001
          (doc['b'].value ? 1 : 2.0) / 2 => 0.5
          (doc['b'].value ? params.i : 2.0) / 2 => 1
          (doc['m'].size() == 0 ? 5 : doc['m'].value) / 2 => 2
          doc.containsKey('zz') && doc['zz'].size() > 0 ? 1 : 0 => 0
          doc['d'].value.toInstant().toEpochMilli() => 1767607200000
          doc['d'].value.dayOfWeek.value + doc['d'].value.getHour() => 11
          Math.round(doc['g'].arcDistance(1, 2)) => 5501170
          doc['i'].contains(7) ? 1 : doc['i'].contains(7L) ? 2 : 3 => 2
          params.M[doc['k'].value] + params.M.getOrDefault(doc['k'][1], 4) => 6
          def x = doc['b'].value ? 1 : 2.0; x / 2 => 0
          def x = 1; x += 0.5; x => 1
          def f = doc.i; long x = f.value; if (x > 5) { x *= 2 } else return 0; x++; return x => 15
          if (doc['i'].value > 9) { return 1 } => 0
          010 + 0x10 + -2147483648 % 10 => 16
          1f / 3 => 0.3333333432674408
          0.0 / 0 != 0.0 / 0 ? 1.0 / 0 : 0 => Infinity
          """)
  void aScriptGivesWhatPainlessDoes(String source, double expected) {
    assertThat(valueOf(source, ONE)).isEqualTo(expected);
    assertThat(valueOf(source, SmallIndex.folded(ONE))).isEqualTo(expected);
  }

  static Stream<Arguments> refusals() {
    return Stream.of(
        Arguments.of("for (int i = 0; i < 9; i++) {} 1", "[for]"),
        Arguments.of("while (true) {}", "[while]"),
        Arguments.of("new Date().getTime()", "[new Date]"),
        Arguments.of("System.exit(1)", "[System.exit/1]"),
        Arguments.of("params.getClass()", "[getClass/0]"),
        Arguments.of("params.L.contains(x -> x)", "[->]"),
        Arguments.of("params['_source'].i", "[params._source]"),
        Arguments.of("int f() { f() } f()", "functions"),
        Arguments.of("params.L.add(1); 1", "[add]"),
        Arguments.of("params.i = 1", "cannot change"),
        Arguments.of("_score", "[_score]"),
        Arguments.of("doc[doc['k'].value].value", "constant"),
        Arguments.of("doc['m'].value", "doc['m'].size()"),
        Arguments.of("doc['zz'].value", "No field found for [zz]"),
        Arguments.of("doc['t'].value", "no doc values"),
        Arguments.of("doc['d'].value", "ZonedDateTime"),
        Arguments.of("doc['i'].value / 0", "by zero"),
        Arguments.of("int x = doc['i'].value; x", "cast"),
        Arguments.of("true", "[boolean]"),
        Arguments.of("if (true) {", "unexpected [the end]"),
        Arguments.of("(".repeat(2000) + "1", "128 deep"),
        Arguments.of("1" + "+1".repeat(2000), "128 deep"),
        Arguments.of("params" + ".a".repeat(2000), "128 deep"),
        Arguments.of("if (true) ".repeat(1000) + "1", "128 deep"),
        Arguments.of("1;".repeat(3000), "4096 tokens"),
        Arguments.of("def s = doc.k.value;" + "s += s;".repeat(60) + "1", "characters"),
        Arguments.of("def l = [doc.i.value];" + "l = [l, l];".repeat(60) + "1", "elements"));
  }

  @ParameterizedTest
  @MethodSource("refusals")
  void whatIsRefusedIsNamed(String source, String named) {
    assertThatThrownBy(() -> valueOf(source, ONE))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400))
        .hasMessageContaining(named);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'script':{'script':'doc.m.value > 0'}}
          {'bool':{'must_not':{'script':{'script':'doc.m.value < 0'}}}}
          {'nested':{'path':'n','query':{'script':{'script':'doc[`n.x`].value > 0'}}}}
          {'script_score':{'query':{'match_all':{}},'script':'doc.m.value','min_score':1}}
          """)
  void aScriptSeesNoListingThatAnotherFilterRulesOut(String query) {
    List<LiveSegment> segments =
        deltas("{'t':'night shift nurse','m':3,'n':{'x':1}}", "{'t':'nurse a b c night','n':{}}");
    String phrase = "{'match_phrase':{'t':{'query':'night nurse','slop':1}}}";
    Plan plan = plan("{'query':{'bool':{'filter':[%s,%s]}}}".formatted(query, phrase));

    assertThat(SmallIndex.search(segments, plan).total()).isOne();
    assertThat(SmallIndex.search(SmallIndex.folded(segments), plan).total()).isOne();
  }

  @Test
  void skippingByRangesChangesNoHitAndHidesNoFailure() {
    var random = new Random(61);
    String[] sources = new String[3000];
    for (int n = 0; n < sources.length; n++) {
      sources[n] =
          "{'i':%d,'f':%s,'m':%s,'d':%d,'k':'%s','b':%s,'t':'%s'}"
              .formatted(
                  random.nextInt(200) - 20,
                  random.nextFloat(),
                  n % 3 == 0 ? null : random.nextInt(100_000),
                  random.nextLong(1L << 40),
                  n % 2 == 0 ? "a" : "b",
                  n % 5 == 0,
                  "nurse ".repeat(1 + n % 3) + "night ".repeat(n % 7));
    }
    List<LiveSegment> base = SmallIndex.folded(deltas(sources));
    int answered = 0;
    for (int round = 0; round < 600; round++) {
      String form =
          oneOf(
              random,
              "_score * %s",
              "_score + %s",
              "_score * 3 / %s",
              "Math.abs(%s)",
              "double s = _score; if (doc.b.value) { s *= 2 } else if (doc.i.value > 99) return 1; s * %s");
      String source = form.formatted(formula(random, 3));
      String body =
          "{'size':%d,'query':{'script_score':{'query':{'match':{'t':'nurse'}},'script':%s}}}";
      List<Hit> all;
      Plan best = plan(body.formatted(10, script(source)));
      try {
        all = SmallIndex.search(base, plan(body.formatted(sources.length, script(source)))).hits();
      } catch (ScriptException _) {
        assertThatThrownBy(() -> SmallIndex.search(base, best), "%s", source)
            .isInstanceOf(ScriptException.class);
        continue;
      }
      answered++;
      assertThat(SmallIndex.search(base, best).hits()).as(source).isEqualTo(all.subList(0, 10));
    }
    assertThat(answered).isBetween(200, 590);
  }

  @Test
  void skippingByTheScoreWithinAScriptChangesNoHitAndHidesNoFailure() {
    var random = new Random(57);
    String[] sources = new String[3000];
    for (int n = 0; n < sources.length; n++) {
      sources[n] =
          "{'i':%d,'f':%s,'m':%s,'d':%d,'k':'%s','g':[%s,50],'t':'%s'}"
              .formatted(
                  random.nextInt(200),
                  random.nextFloat(),
                  n % 3 == 0 ? null : random.nextInt(100_000),
                  random.nextLong(1L << 40),
                  n % 2 == 0 ? "a" : "b",
                  random.nextFloat(3),
                  "nurse ".repeat(1 + random.nextInt(4)) + "night ".repeat(random.nextInt(40)));
    }
    List<LiveSegment> base = SmallIndex.folded(deltas(sources));
    int answered = 0;
    for (int round = 0; round < 500; round++) {
      String form =
          oneOf(
              random,
              "_score * (1 + %s) + %s",
              "Math.pow(_score, 3) * %s / (1 + %s)",
              "double s = _score; s * s * (1 + %s) / (1 + doc.g.arcDistance(50, 1) / 9000)",
              "Math.abs(%s) / (1 + _score) + %s",
              "_score > 1.5 * doc.f.value ? %s : _score * %s");
      var functions = new ArrayList<String>();
      for (int i = random.nextInt(4) / 3; i >= 0; i--) {
        functions.add(
            "{'script_score':{'script':%s},'filter':%s}"
                .formatted(
                    script(form.formatted(formula(random, 1), formula(random, 1))),
                    random.nextInt(4) == 0 ? "{'term':{'k':'a'}}" : "{'match_all':{}}"));
      }
      String query =
          "{'function_score':{'query':{'match':{'t':'nurse night'}},'functions':%s,'boost_mode':'%s','score_mode':'%s'}}"
              .formatted(
                  functions,
                  oneOf(random, "replace", "replace", "multiply", "sum", "max", "min"),
                  oneOf(random, "multiply", "sum", "avg", "first"));
      String body = "{'size':%d,'query':%s}";
      Plan best = plan(body.formatted(10, query));
      List<Hit> all;
      try {
        all = SmallIndex.search(base, plan(body.formatted(sources.length, query))).hits();
      } catch (ScriptException _) {
        assertThatThrownBy(() -> SmallIndex.search(base, best), "%s", query)
            .isInstanceOf(ScriptException.class);
        continue;
      }
      answered++;
      assertThat(SmallIndex.search(base, best).hits()).as(query).isEqualTo(all.subList(0, 10));
    }
    assertThat(answered).isBetween(250, 499);
  }

  private static String formula(Random random, int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return oneOf(
          random,
          "doc.i.value",
          "doc.f.value",
          "(doc.m.empty ? 1 : doc.m.value)",
          "(doc.k.value == 'a' ? 2 : 0.5)",
          "doc.d.value.toEpochSecond()",
          "decayDateGauss('1990-01-01', '900d', '0', 0.5, doc.d.value)",
          "params.i",
          "params.M.getOrDefault(doc.k.value, 0.5)",
          "50000",
          "0.1f");
    }
    String form =
        oneOf(
            random,
            "(%s + %s)",
            "(%s - %s)",
            "(%s * %s)",
            "(%s / %s)",
            "(%s %% %s)",
            "(%s < %s ? %1$s : 3)",
            "Math.max(%s, %s)",
            "Math.pow(Math.abs(%s), 0.5)",
            "saturation(%s, 9)",
            "Math.log(21 + %s)",
            "((int) %s)",
            "Math.round(%s)");
    return form.formatted(formula(random, depth - 1), formula(random, depth - 1));
  }

  private static String oneOf(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
