<?xml version="1.0" encoding="UTF-8"?>
<!-- What a node needs. Both archives have it, each with the libraries of its own module. -->
<component xmlns="http://maven.apache.org/ASSEMBLY-COMPONENT/2.2.0">
  <files>
    <file>
      <source>${jars}/evenkeel-node.jar</source>
    </file>
    <file>
      <source>${maven.multiModuleProjectDirectory}/bin/evenkeel</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>${maven.multiModuleProjectDirectory}</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>LICENSE</include>
        <include>bin/find-java.sh</include>
        <include>conf/**</include>
      </includes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <excludes>
        <exclude>io.evenkeel:*</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</component>
