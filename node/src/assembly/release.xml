<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <baseDirectory>evenkeel</baseDirectory>
  <componentDescriptors>
    <componentDescriptor>../node/src/assembly/node.xml</componentDescriptor>
  </componentDescriptors>
</assembly>
