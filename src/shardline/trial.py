import os
T=dict(each.split("=") for each in os.environ.get("TRIAL","").split(",") if each)
def t(name, usual=0): return int(T.get(name, usual))
