package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A scoped user can neither see, change nor copy a hidden field. */
class HiddenFieldsTest extends TwoEmployers {
  @Test
  void whatHoldsAHiddenFieldsValuesIsInNoSourceAndCannotBeWritten() {
    String derived = "'all': 'x', 'hint': {'input': 'n', 'contexts': {'t': ['gold']}}";
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_doc/d {'employer': 'acme', %s}".formatted(derived));
          assertThat(ok(ACME, "GET /mixed/_source/d")).isEqualTo(json("{'employer': 'acme'}"));
          refused(ACME, "POST /mixed/_update/d {'doc': {'all': 'y'}}");
          ok(ACME, "PUT /mixed/_doc/d {'employer': 'acme', 'bid': 1}");
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/d"))
              .isEqualTo(json("{'employer': 'acme', 'bid': 1, %s}".formatted(derived)));
        });
  }

  @Test
  void aKeyThatEndsInADotIsHiddenAsItsFieldIs() {
    Caller partner = user(null, List.of("pay.secret"), "mixed");
    play(
        () -> {
          refused(partner, "PUT /mixed/_doc/d {'pay.': {'secret': 9}}");
          ok(Caller.LOCAL, "PUT /mixed/_doc/d?refresh=true {'pay.': {'secret': 9, 'shown': 1}}");
          assertThat(ok(partner, "GET /mixed/_source/d")).isEqualTo(json("{'pay.': {'shown': 1}}"));
          ok(partner, "POST /mixed/_update/d {'doc': {'pay': {'shown': 2}}}");
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/d"))
              .isEqualTo(json("{'pay.': {'secret': 9, 'shown': 2}}"));
        });
  }

  @Test
  void aFieldWithinAKeyThatEndsInADotIsHighlighted() {
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /copy/_doc/d?refresh=true {'firm.': {'name': 'Acme'}}");
          String search =
              "POST /copy/_search {'query': {'match': {'firm.name': 'acme'}}, 'highlight': {'fields': {'firm.name': {}}}}";
          assertThat(ok(Caller.LOCAL, search).at("/hits/hits/0/highlight/firm.name/0").asText())
              .isEqualTo("<em>Acme</em>");
        });
  }

  @Test
  void emptyElementsAreShownAndKept() {
    String listing =
        "{'employer': 'acme', 'bid': %d, 'hours': [[9], []], 'pay': [{}, {'shown': 1}]}";
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_doc/e?refresh=true " + listing.formatted(1));
          for (String fields : List.of("true", "employer,bid,hours,pay")) {
            assertThat(
                    ok(ACME, "GET /mixed/_search?q=_id:e&_source=" + fields)
                        .at("/hits/hits/0/_source"))
                .isEqualTo(json(listing.formatted(1)));
          }
          ok(ACME, "POST /mixed/_update/e {'doc': {'bid': 2}}");
          ok(ACME, "POST /mixed/_update/e {'script': 'ctx._source.bid++'}");
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/e"))
              .isEqualTo(json(listing.formatted(3)));
        });
  }

  @Test
  void aHiddenPartOfAValueHidesItsField() {
    Caller partner = user(null, List.of("band.lte", "*.lat", "hint.weight"), "parts");
    play(
        () -> {
          ok(
              Caller.LOCAL,
              "PUT /parts {'mappings': {'properties': {'band': {'type': 'long_range'}, 'years': {'type': 'long_range'},"
                  + " 'place': {'type': 'geo_point'}, 'hint': {'type': 'completion'}}}}");
          ok(
              Caller.LOCAL,
              "PUT /parts/_doc/1?refresh=true {'band': {'gte': 1, 'lte': 9}, 'years': {'lte': 3},"
                  + " 'place': [2, 1], 'hint': {'input': 'nurse', 'weight': 7}}");
          assertThat(ok(partner, "GET /parts/_count?q=band:9").path("count").asInt()).isZero();
          assertThat(
                  ok(partner, "GET /parts/_mapping").at("/parts/mappings/properties").fieldNames())
              .toIterable()
              .containsExactly("years");
          assertThat(ok(partner, "GET /parts/_source/1")).isEqualTo(json("{'years': {'lte': 3}}"));
        });
  }

  @Test
  void hiddenFieldsOutliveEveryWriteAndAreNeverCopied() {
    play(
        () -> {
          String shifts = "'shifts': [{'day': 'd1'}]";
          ok(ACME, "PUT /mixed/_doc/a1 {'employer': 'acme', %s}".formatted(shifts));
          assertThat(
                  ok(ACME, "POST /mixed/_update/a1?_source=true {'doc': {'bid': 7}}")
                      .at("/get/_source"))
              .isEqualTo(json("{'employer': 'acme', 'bid': 7, 'pay': {}, %s}".formatted(shifts)));
          assertThat(ok(ACME, "POST /mixed/_update_by_query?refresh=true").path("updated").asInt())
              .isEqualTo(4);
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/a1"))
              .isEqualTo(
                  json(
                      "{'employer': 'acme', 'bid': 7, 'notes': 'secret1', 'tier': 'gold', 'pay': {'secret': 1},"
                          + " 'shifts': [{'day': 'd1', 'secret': 's1'}]}"));

          ok(
              ACME,
              "POST /_reindex?refresh=true {'source': {'index': 'mixed'}, 'dest': {'index': 'alone'}}");
          assertThat(ok(ACME, "GET /mixed/_search").toString()).doesNotContain("secret");
          ok(
              ACME,
              "POST /mixed/_update/a2?refresh=true {'script': 'ctx._source.city = ctx._source.notes'}");
          ok(
              ACME,
              "POST /mixed/_update_by_query?refresh=true {'script': 'ctx._source.title = ctx._source.notes'}");
          assertThat(ok(ACME, "GET /mixed/_search").toString()).doesNotContain("secret", "nurse");
          assertThat(ok(Caller.LOCAL, "GET /alone/_search").toString())
              .doesNotContain("secret", "birch");
          assertThat(ok(user(null, HIDDEN, "mixed"), "GET /mixed/_export").toString())
              .contains("birch")
              .doesNotContain("secret");
        });
  }

  @Test
  void aFilterMayReadAHiddenFieldAndIsNeverShown() {
    Caller gold = user("{'term': {'tier': 'gold'}}", HIDDEN, "mixed");
    play(
        () -> {
          assertThat(ok(gold, "GET /mixed/_search?explain=true&q=nurse").toString())
              .contains("a1")
              .doesNotContain("gold", "b1");
          ok(gold, "POST /mixed/_update/a1 {'doc': {'bid': 9}}");
          assertThat(
                  ok(gold, "POST /mixed/_delete_by_query?refresh=true {'query': {'match_all': {}}}")
                      .path("deleted")
                      .asInt())
              .isEqualTo(4);
          assertThat(ok(Caller.LOCAL, "GET /mixed/_count").path("count").asInt()).isEqualTo(12);
          refused(user("{'nonsense': {}}", List.of(), "mixed"), "GET /mixed/_count");
          refused(
              user("{'script': {'script': 'doc.bid.value > 0'}}", List.of(), "mixed"),
              "GET /mixed/_count");
        });
  }

  @Test
  void aMappingNamesNoHiddenFieldEvenIfNoneIsMappedYet() {
    play(
        () -> {
          ok(
              Caller.LOCAL,
              """
              PUT /copy {'mappings': {'_meta': {'private': 'notes'}, '_source': {'excludes': ['notes']},
              'dynamic_templates': [{'t': {'match': 'notes', 'mapping': {'type': 'keyword'}}}],
              'properties': {'title': {'type': 'text'}}}}""");
          for (String listing : List.of("{}", "{'notes': 'n'}")) {
            ok(Caller.LOCAL, "PUT /copy/_doc/1 " + listing);

            assertThat(List.of(ok(ACME, "GET /copy/_mapping"), ok(ACME, "GET /copy")).toString())
                .contains("title")
                .doesNotContain("notes");
          }
          assertThat(ok(user(null, List.of(), "copy"), "GET /copy/_mapping").toString())
              .contains("_meta", "excludes", "dynamic_templates");
        });
  }
}
