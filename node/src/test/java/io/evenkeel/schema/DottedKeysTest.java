package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.schema.json.StrictJson;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DottedKeysTest {
  private static final Schema JOBS =
      Schema.parse(
          Schema.define(
              bytes(
                  """
                  {'mappings':{'properties':{'pay':{'type':'integer_range'},'place':{'type':'geo_point'},
                    'typed':{'type':'completion','contexts':[{'name':'city','type':'category'}]},
                    'firm':{'properties':{'name':{'type':'keyword'},'size':{'type':'integer_range'}}},
                    'shifts':{'type':'nested','properties':{'day':{'type':'keyword'},'hours':{'type':'long'}}},
                    'sites':{'type':'object','enabled':false}}}}""")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'pay.gte':4,'pay.lte':5}                      | {'pay':{'gte':4,'lte':5}}
          {'pay.lte.':5,'pay.':{'gte':4}}                | {'pay':{'gte':4,'lte':5}}
          {'firm':{'size.gte':4},'firm.size.lte':5}      | {'firm':{'size':{'gte':4,'lte':5}}}
          {'pay':{'gte':1,'lte':2},'pay.gte':4,'pay.lte':5} | {'pay':[{'gte':1,'lte':2},{'gte':4,'lte':5}]}
          {'place.lat':1,'place.lon':2}                  | {'place':{'lat':1,'lon':2}}
          {'typed.input':'n','typed.weight':5,'typed.contexts.city':'c'} | {'typed':{'input':'n','weight':5,'contexts':{'city':'c'}}}
          {'shifts.day':'mon','shifts.hours':8}          | {'shifts':{'day':'mon','hours':8}}
          {'shifts':[{'day':'mon'}],'shifts.hours':8}    | {'shifts':[{'day':'mon'},{'hours':8}]}
          """)
  void dottedKeysAreIndexedAsTheirObject(String dotted, String plain) {
    assertThat(JOBS.check(bytes(dotted)).analysis())
        .isNotEmpty()
        .isEqualTo(JOBS.check(bytes(plain)).analysis());
  }

  @Test
  void aDottedKeyWithNoValueMapsNothing() {
    assertThat(JOBS.check(bytes("{'a.b':null,'c.d.e':[]}")).newFields()).isNull();
    assertThat(JOBS.check(bytes("{'a.b':1,'a.c.':true}")).newFields())
        .isEqualTo(JOBS.check(bytes("{'a':{'b':1,'c':true}}")).newFields());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'pay.gte':4,'pay.lte':5}       | {'pay':{'lte':9}}          | {'pay.gte':4,'pay.lte':9}
          {'pay':{'gte':4,'lte':5}}       | {'pay.lte':9}              | {'pay':{'gte':4,'lte':9}}
          {'pay.':{'gte':4}}              | {'pay':{'lte':9}}          | {'pay.':{'gte':4,'lte':9}}
          {'pay.gte':4,'pay.lte':5}       | {'pay':null}               | {'pay':null}
          {'place':'1,2'}                 | {'place.lat':3,'place.lon':4} | {'place.lat':3,'place.lon':4}
          {'firm':{'name':'a'}}           | {'firm.name.short':'b'}    | {'firm':{'name':'a'},'firm.name.short':'b'}
          {'place':[2,1]}                 | {'place.lat':3,'place.lon':4} | {'place.lat':3,'place.lon':4}
          {'pay':[{'gte':1},{'gte':5}]}   | {'pay.lte':9}              | {'pay':[{'gte':1},{'gte':5}],'pay.lte':9}
          {'typed':'a'}                   | {'typed.input':'b'}        | {'typed.input':'b'}
          {'typed':'a'}                   | {'typed.weight':3}         | {'typed':'a','typed.weight':3}
          {'firm.name':'a'}               | {'firm.name':'a'}          | {'firm.name':'a'}
          {'firm.name':'a'}               | {'firm':{'name':'a'}}      | {'firm.name':'a'}
          {'firm.name':'a'}               | {'firm.size.gte':1}        | {'firm.name':'a','firm.size.gte':1}
          {'firm':{'name':'a'},'firm.name':'b'} | {'firm.name':'c'}    | {'firm':{'name':'c'}}
          {'shifts':[{'day':'mon'}]}      | {'shifts.day':'tue'}       | {'shifts':[{'day':'mon'}],'shifts.day':'tue'}
          {'sites':{'a.com':1,'a':2}}     | {'sites':{'a':3,'a.':4}}   | {'sites':{'a.com':1,'a':3,'a.':4}}
          """)
  void anUpdateReplacesAMappedValueWhereItStands(String stored, String changes, String result) {
    ObjectNode source = json(stored);

    assertThat(SourceMerge.merge(source, json(changes), JOBS)).isEqualTo(!stored.equals(result));
    assertThat(source).isEqualTo(json(result));
  }

  @Test
  void anExclusionFindsAKeyByItsPathOrAsItIsSpelled() {
    var filter = SourceFilter.fromParameters(Map.of("_source_excludes", "Ref No.,firm.size"));

    assertThat(filter.apply(bytes("{'Ref No.':1,'firm.':{'name':'a','size':2}}")))
        .isEqualTo(bytes("{'firm.':{'name':'a'}}"));
  }

  private static ObjectNode json(String json) {
    return StrictJson.object(bytes(json), "test");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
